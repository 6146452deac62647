"""Asks a healthy cluster for every status, header and name of the outside interface."""
