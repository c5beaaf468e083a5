"""Relays and sensors: where they are, how fast they are and how they move."""
