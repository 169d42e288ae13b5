# `pip install --upgrade` kept the old package

**Found by** an independent test that used Tideline as a workflow platform does.

**How it showed.** Over the package of 0.4.0, the documented command exited 0 and installed nothing.

**Cause.** Both packages had version 0.1.0 in every release.

**Fix.** They carry the command's version, which must be above the changelog's last release while there are unreleased changes.

**Cost.** A release changes the version in four files.

**Test.** `TestThePackagesCarryTheVersionOfTheRelease`.
