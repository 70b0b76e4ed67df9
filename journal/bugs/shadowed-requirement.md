# A checkout beside the script replaced a required package

**Found** by an independent test of the clients. A job required a wheel whose checkout was beside the script. A local run stored the wheel's rows, and a cluster
those of the checkout.

**Cause.** The client sends the checkout as a local module, and executors put those first on `sys.path`. In both kinds of run, an executor also assigned the
client's values of the checkout's variables to whichever module it had imported.

**Fix.** A worker does not extract the modules that a required distribution or one of its dependencies provides, and an executor assigns no variable of a module
that an installed package has replaced.

**Rejected.** Putting the job's environment first on `sys.path`: it lacks a package that the worker has already, so workers would differ. Failing the job: the
repository that builds the wheel is the usual place for its pipeline.

**Second fix.** The executor had guessed which modules were replaced: those that are installed and have no native code. So a required package with native code got the
checkout's values, and the RECORD of an editable one lists no module at all. The worker now writes where the required modules are beside its copies of the local ones,
and the executor compares a module's file with that. An editable project counts if the client has sent a module of its name from another directory. One that is the
checkout itself keeps the script's values, and the text that it had at submission.

**Limit.** A local run whose own environment satisfies the requirement imports what its client does.

**Cost.** A job with requirements reads the RECORD files of its distributions when a worker starts it.

**Tests.** `test_requirement_precedes_a_checkout_beside_the_script`, `test_requirement_with_native_code_precedes_a_checkout`,
`test_editable_requirement_precedes_another_checkout` and `test_archive_omits_the_required_modules_that_the_worker_has` in
`tests/end_to_end/test_environments.py`.
