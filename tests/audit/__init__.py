"""A black-box check of the promises that shares no code with the lab. Run it with tests/audit/run."""
