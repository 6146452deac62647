"""Clusters that were written by earlier releases."""
