"""Plans with ground stations, as rows for `lighttime.build_scenario`."""


def make_rows(first, second, start_hours, end_hours, rate="200 kbit/s", delay="600 s"):
    """Return both directions of a contact."""
    values = {"start": f"{start_hours * 60:g} min", "end": f"{end_hours * 60:g} min"}
    return [
        {"source": source, "destination": destination, "rate": rate, "delay": delay, **values}
        for source, destination in ((first, second), (second, first))
    ]


def make_ground_rows(station, *periods):
    return [
        row for period in periods for row in make_rows(station, "moc", *period, "1 Gbit/s", "0.1 s")
    ]


def make_product(name, hours, size, deadline="6 h", source="orbiter", destination="moc"):
    values = {"source": source, "destination": destination, "size": size, "deadline": deadline}
    return {"time": f"{hours * 60:g} min", "name": name, "flow": name, **values}
