"""What users read: the dry run, the report and the live pages."""
