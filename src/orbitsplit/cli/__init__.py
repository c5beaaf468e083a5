"""The `orbitsplit` command."""
