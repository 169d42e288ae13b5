# A stray comma in `--dns-prefix` published every service

**How it showed.** An independent tester of the registry found it. With `--dns-prefix web/,`, DNS gave the address of `secret/db` without credentials.

**Cause.** The list's empty element was a prefix of every name.

**Fix.** `serve` refuses an empty prefix.

**Cost.** A node that has such a flag no longer starts.

**Test.** A new row in `TestBadUsageExits2AndSaysWhatIsWrong`.
