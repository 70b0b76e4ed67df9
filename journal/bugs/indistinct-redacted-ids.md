# The dashboard showed different ids as one, and a search for one listed all

**Found by** an independent test of the dashboard.

**Symptom.** Three failed URLs that differed in `?asset=UUID` were shown as three equal lines. A search for one whole id listed all three entries.

**Cause.** Ids were displayed, and searched, only after the redaction of query values that may be credentials.

**Fix.** A redacted id is shown with a tag that tells it from the others. A search with a part that would be redacted must equal an id.

**Cost.** A substring of the hidden part still finds nothing, so that a search cannot reveal a credential.

**Tests.** `test_redacted_ids_have_different_tags` and `test_search_for_a_whole_id_with_a_hidden_part_finds_only_its_entry`.
