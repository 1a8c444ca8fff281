"""Which replies wait for a grant, and what a cancellation keeps."""

import math

from gpsl.client.connection.uploads import MAX_UNPACED_BYTES, UploadQueue
from gpsl.protocol import client_messages as wire

LARGE = memoryview(bytes(MAX_UNPACED_BYTES + 1))
KEY = wire.RequestKey(1, 5, bytes(32), LARGE[:0])
PARTS = [wire.ActivationRows(KEY, 0, LARGE), wire.ForwardReply(KEY, LARGE, LARGE[:0], 1)]


def test_small_reply_needs_no_grant():
    reply = wire.BackwardReply(KEY, LARGE[1:])
    assert UploadQueue().add_reply([reply]) == [reply]


def test_each_grant_releases_the_next_part():
    uploads = UploadQueue()
    (offer,) = uploads.add_reply(PARTS)
    assert (offer.window, offer.part_count, offer.part_bytes) == (5, 2, len(LARGE))
    assert [uploads.take_part(wire.UploadGrant(offer.upload_id)) for _ in range(3)] == [*PARTS, None]


def test_held_parts_delay_only_later_windows():
    uploads = UploadQueue()
    uploads.add_reply(PARTS)
    assert [uploads.count_bytes_before(window) for window in (4, 5, 6, math.inf)] == [0, 0, 2 * len(LARGE), 0]


def test_new_attempt_cancels_the_windows_and_offers_validation_rows_again():
    uploads, reply = UploadQueue(), wire.ValidationReply(1, 0, 1, LARGE, LARGE)
    old_offers = [*uploads.add_reply(PARTS), *uploads.add_reply([reply])]
    cancellation, new_offer = uploads.cancel_uploads(keeps_session=True)
    assert cancellation == wire.CancelUploads()
    parts = [uploads.take_part(wire.UploadGrant(offer.upload_id)) for offer in (*old_offers, new_offer)]
    assert parts == [None, None, reply]


def test_replies_to_a_row_request_keep_their_order_through_a_new_attempt():
    uploads = UploadQueue()
    replies = [
        *(wire.RowPart(7, rank, LARGE, LARGE, LARGE[:4], None) for rank in range(3)),
        wire.RowFailure(7),
    ]
    offers = [uploads.add_row_reply(reply, 5) for reply in replies]
    parts = [uploads.take_part(wire.UploadGrant(offers[2].upload_id))]
    _, *offers = uploads.cancel_uploads(keeps_session=True)
    parts += [uploads.take_part(wire.UploadGrant(offer.upload_id)) for offer in reversed(offers)]
    assert parts == replies
    assert uploads.add_row_reply(replies[-1], 5) == replies[-1]
