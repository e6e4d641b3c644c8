"""Cuts the power of a real file system under real nodes and commands."""
