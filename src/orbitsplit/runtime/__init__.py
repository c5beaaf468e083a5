"""The clock, link model, transport, storage, supervisor and fault injection."""
