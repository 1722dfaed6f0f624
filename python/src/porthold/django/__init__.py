"""A Django database engine, with a router for replicas and a middleware for session tokens."""
