"""Exceptions that the command line maps to exit statuses."""


class InputError(ValueError):
    """The user's input is invalid (exit status 2). The message names the file, key and value."""


class JobError(RuntimeError):
    """A job cannot continue (exit status 1). The message gives the reason."""
