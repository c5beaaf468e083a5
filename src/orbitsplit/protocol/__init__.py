"""Messages and node state machines. This package does no I/O and reads no clock."""
