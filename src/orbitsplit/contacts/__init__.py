"""The contact plan, its file formats and contact graph routing."""
