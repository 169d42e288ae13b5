# A group's reset undid a change of `--park-after` that ran beside it

**Fixed.** The group's writer keeps the stored setting through a reset.

**How it showed.** An independent test of the core ran both commands at once. Both succeeded, and 22 of 40 settings were undone.

**Cause.** The client sent back the definition that it had read, and the writer stored its setting.

**Cost.** None.

**Test.** `TestAResetKeepsASettingThatWasChangedBesideIt`.
