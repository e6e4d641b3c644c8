"""Drives real nodes and writes down what happened. It judges nothing."""
