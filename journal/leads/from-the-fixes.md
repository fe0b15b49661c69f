# Leads from trying the fixes

Model testers left these, and all have been followed up: [those on values](values.md), and [a function that hard-links its own cache](../bugs/hard-link-passes-for-a-change.md).
