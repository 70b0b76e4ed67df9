# A checkout beside the script replaced a required package

**Found** by an independent test of the clients. A job required a wheel whose checkout was beside the script. A local run stored the wheel's rows, and a cluster
those of the checkout.

**Cause.** The client sends the checkout as a local module, and executors put those first on `sys.path`. In both kinds of run, an executor also assigned the
client's values of the checkout's variables to whichever module it had imported.

**Fix.** A worker does not extract the modules that a required distribution or one of its dependencies provides, and an executor assigns no variable of a module
that an installed package has replaced.

**Rejected.** Putting the job's environment first on `sys.path`: it lacks a package that the worker has already, so workers would differ. Failing the job: the
repository that builds the wheel is the usual place for its pipeline.

**Limits.** The variables of a checkout with native code are still assigned, since such a package always comes from an installed copy. A local run whose own
environment satisfies the requirement imports what its client does.

**Cost.** A job with requirements and local modules reads the RECORD files of its distributions when a worker starts it.

**Tests.** `test_requirement_precedes_a_checkout_beside_the_script` and `test_archive_omits_the_required_modules_that_the_worker_has` in
`tests/end_to_end/test_environments.py`.
