"""Every way to continue a stored job: a resume, an extension, a retry and a fork.

`stored_job` and `inspection` read a directory, `decision` chooses or refuses without any I/O, and
`transaction` applies the choice. The job then runs `replay`, under the protection of `backup`.
"""
