"""The path between a relay and the aggregator: gateways, uploads and submission."""
