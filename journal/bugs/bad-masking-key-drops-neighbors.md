# An invalid masking key cost its neighbors their samples

Case `bad_masking_key_drops_neighbors`, found by an independent test of the privacy. Only the neighbors verified a key's signature. Their reports
counted against them, so a healthy client departed and the faulty one stayed.

The gateway now checks the signature and the point before it opens a session, and refuses the client by name. Test: `tests/protocol/test_key_admission.py`.
Cost: one signature check and one key agreement in a gateway for each session.
