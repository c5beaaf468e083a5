"""Hierarchical split federated learning across sensors, relays and satellites."""
