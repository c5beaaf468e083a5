"""One job on several machines. A root coordinator drives an agent on each, over TCP."""
