# A closed output killed `register` and its service

**How it showed.** An independent test of the clients closed the reader of standard output. The next line ended `register` by SIGPIPE.

**Cause.** Go dies of a broken descriptor 1 or 2 unless the program asks for that signal.

**Fix.** `register` and `lock` ask for it. COMMAND still has the default.

**Cost.** A failure to print is no longer an error of theirs.

**Test.** `TestRegisterFollowsItsCheckWhateverBecomesOfItsOutput`.
