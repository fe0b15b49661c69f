# Leads from trying the fixes

Model testers saw each once, or only read it. None has a case. Those on values have been [followed up](values.md).

| Lead | At 444eece |
|---|---|
