"""Builds a model and divides it into a front and a back half."""
