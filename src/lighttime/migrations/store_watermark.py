"""Releases up to 0.4.0 synced an unmirrored store's watermark inside the store's directory."""

from pathlib import Path

from lighttime.store.watermark import raise_watermark, read_watermark


def migrate_store_watermark(store_directory: Path, watermark_path: Path) -> None:
    """Merge that file into the one at `watermark_path`, which a power loss may have left behind."""
    old_path = store_directory / "watermark"
    if old_path.exists():
        raise_watermark(watermark_path, read_watermark(old_path))
        old_path.unlink()
