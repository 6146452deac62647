"""Breaks a cluster on this host, knowing only its cluster.json."""
