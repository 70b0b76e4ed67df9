"""Reading the tickets of a table's jobs."""

from headrace.table.commit import job_order


def find_unfinished_job(store):
    """Return the id of a job or deletion that is queued or running on the table, or None.

    One whose coordinator was killed counts until a later one commits. One without a ticket, which
    an earlier release has submitted, does not count.
    """
    writer = job_order._load_writer(store)
    if job_order._is_unfinished(store, writer, writer.ticket):
        return job_order._read_job_id(store, writer.ticket)
    last_number = job_order._find_last_ticket(store, writer.ticket)
    number = job_order._find_first_unfinished(store, writer, last_number)
    return job_order._read_job_id(store, number) if number <= last_number else None
