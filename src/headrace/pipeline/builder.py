"""The immutable pipeline builder."""

import os
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from typing import TYPE_CHECKING, Any, Literal, Self, Unpack

from headrace.errors import ConfigurationError
from headrace.media.audio import AudioDecoder
from headrace.media.image import ImageDecoder
from headrace.media.probe import MediaProber, remove_data
from headrace.media.rows import validate_column_name
from headrace.media.video import VideoDecoder
from headrace.pipeline.checksums import ChecksumVerifier
from headrace.pipeline.file_storer import UPLOAD_TIMEOUT_S, FileStorer
from headrace.pipeline.functions import open_row_file
from headrace.pipeline.merging import MergedPipelines
from headrace.pipeline.packaging import record_stage_effects
from headrace.pipeline.runnable import RunnablePipeline
from headrace.pipeline.stage import (
    ExecutionOptions,
    Stage,
    StageOptions,
    assign_stage_names,
    build_stage,
    validate_column_names,
    validate_count,
    validate_file_patterns,
    validate_on_change,
    validate_optional_count,
    validate_variable_names,
)
from headrace.protocol.messages.job import OnChange
from headrace.protocol.messages.source import FileSource, ResultSource, SourceSpec
from headrace.sources.listing import matches_pattern
from headrace.sources.specs import check_selected_column, require_uri_column
from headrace.storage.uri import is_object_store, is_within, normalize_uri, redact_text

if TYPE_CHECKING:
    import pyarrow as pa


@dataclass(frozen=True, repr=False, eq=False)
class Pipeline(RunnablePipeline):
    """A source and a sequence of stages. Each builder method returns a new pipeline.

    A stage is a function, or a class that is constructed once per executor and then called. Its
    output replaces its input; the engine tracks which input each row belongs to.
    """

    source: SourceSpec
    stages: tuple[Stage, ...] = ()
    table_uri: str | None = None
    version: str = ""
    max_error_rate: float | None = None
    on_change: OnChange = "error"
    volatile_columns: tuple[str, ...] = ()
    volatile_files: tuple[str, ...] = ()
    volatile_values: tuple[str, ...] = ()
    declared_schema: str | None = None
    # The classes of the objects in the rows of `from_items`.
    item_classes: frozenset[type] = frozenset()

    def __repr__(self) -> str:
        return f"Pipeline({' -> '.join([type(self.source).__name__, *self.stage_names])})"

    @property
    def pipelines(self) -> tuple["Pipeline", ...]:
        return (self,)

    @property
    def stage_names(self) -> list[str]:
        """The unique name of each stage, in order."""
        return assign_stage_names(self.stages)

    def fetch(
        self,
        mode: Literal["bytes", "file"] = "bytes",
        checksum_column: str | None = None,
        **options: Unpack[ExecutionOptions],
    ) -> Self:
        """Add "data", the object at the row's "uri".

        Args:
            mode: "bytes" downloads the whole object ahead of time. "file" gives a seekable file
                that reads on demand, for objects that may exceed a worker's memory budget.
            checksum_column: A column of "sha256:HEX" or "md5:HEX". A further stage reads each whole
                object, and an input whose object has another checksum gets an error entry.
        """
        if mode == "bytes":
            stage = build_stage("fetch", None, options, default_name="fetch")
        elif mode == "file":
            stage = build_stage("map", open_row_file, options, default_name="fetch")
        else:
            raise ConfigurationError(f"fetch() needs mode='bytes' or mode='file', not {mode!r}")
        # An earlier stage may compute the URI.
        source = self.source if self.stages else require_uri_column(self.source)
        pipeline = replace(self, source=source)._add_stage(stage)
        if checksum_column is None:
            return pipeline
        if not self.stages:
            check_selected_column(source, "checksum_column", checksum_column)
        verifier, timeout = ChecksumVerifier(checksum_column), {"timeout_s": stage.timeout_s}
        stage = build_stage("map", verifier, timeout, default_name="verify_checksum")
        return pipeline._add_stage(stage)

    def map(self, fn: Callable[..., Any], **options: Unpack[StageOptions]) -> Self:
        """Replace each row with the dict `fn(row)`. `fn` may be an `async def`."""
        return self._add_stage(build_stage("map", fn, options))

    def flat_map(
        self,
        fn: Callable[..., Any],
        split: Callable[..., Any] | None = None,
        **options: Unpack[StageOptions],
    ) -> Self:
        """Replace each row with the dicts in `fn(row)`. Backpressure suspends a generator.

        `fn` may be an `async def`. Otherwise, a class or callable object gets all rows of an input
        in order, in one executor, and one input at a time.

        Args:
            split: `split(row)` yields small rows whose outputs, in order, equal those of `fn(row)`.
                Any executor may run one, and a retry repeats only the unfinished ones. It applies
                to a pipeline's first `flat_map`, unless a later stage needs its rows in order.
        """
        return self._add_stage(build_stage("flat_map", fn, options, split=split))

    def flat_map_groups(self, fn: Callable[..., Any], **options: Unpack[StageOptions]) -> Self:
        """Replace the rows of each input with the dicts in `fn(rows)`.

        `rows` is an iterator that yields them in order as they arrive, so they need not fit in
        memory. `fn` is not called for an input without rows.
        """
        return self._add_stage(build_stage("flat_map", fn, options, is_grouped=True))

    def window(
        self,
        size: int,
        stride: int | None = None,
        drop_remainder: bool = False,
        by: str | None = None,
        **options: Unpack[ExecutionOptions],
    ) -> Self:
        """Stack each column but "input_id" over `size` consecutive rows of one input.

        Args:
            stride: The rows from the start of one window to that of the next. Default: `size`.
            drop_remainder: Omit the windows at the end of an input that have fewer rows.
            by: A column. The windows start again wherever its value changes, as at a new input.
        """
        from headrace.pipeline.windows import WindowBuilder

        size, stride = validate_count("size", size), validate_optional_count("stride", stride)
        validate_column_name("by", by)
        builder = WindowBuilder(size, None if stride == size else stride, bool(drop_remainder), by)
        stage = build_stage("flat_map", builder, options, default_name="window", is_grouped=True)
        return self._add_stage(stage)

    def filter(self, fn: Callable[..., Any], **options: Unpack[StageOptions]) -> Self:
        """Keep the rows for which `fn(row)` is true."""
        return self._add_stage(build_stage("filter", fn, options))

    def map_batches(
        self,
        fn: Callable[..., Any],
        *,
        batch_size: int | None = None,
        ragged_columns: Iterable[str] = (),
        **options: Unpack[StageOptions],
    ) -> Self:
        """Replace each batch with `fn(batch)`, which must have the same rows in the same order.

        A batch is a dict of numpy arrays with rows on the first axis, and may span inputs.

        Args:
            batch_size: The rows of a full batch. By default, the engine chooses the size.
            ragged_columns: Columns that `fn` gets as arrays of objects, one value per row. Rows
                whose other columns differ in shape are in separate batches.
        """
        stage = build_stage(
            "map_batches", fn, options, batch_size=batch_size, ragged_columns=ragged_columns
        )
        return self._add_stage(stage)

    def probe_media(
        self, tolerate_damage: bool = False, **options: Unpack[ExecutionOptions]
    ) -> Self:
        """Add "duration_s", "width", "height", "fps", "video_codec" and "audio_codec".

        After `fetch(mode="file")`, only the headers of "data" are read. The column stays for a
        decoder, but is not written if only filters lie between this stage and `write_delta`.

        Args:
            tolerate_damage: Accept a file that is shorter than it declares, and add "is_damaged".
        """
        prober = MediaProber(tolerate_damage)
        return self._add_stage(build_stage("map", prober, options, default_name="probe_media"))

    def decode_video(
        self,
        fps: float | None = None,
        size: tuple[int, int] | None = None,
        frame_count: int | None = None,
        keyframes_only: bool = False,
        start_column: str | None = None,
        end_column: str | None = None,
        crop: Literal["center"] | None = None,
        tolerate_damage: bool = False,
        trust_index: bool = False,
        quality: Literal["exact", "fast"] = "exact",
        prefer_keyframes: bool = False,
        **options: Unpack[ExecutionOptions],
    ) -> Self:
        """Replace "data" with a row per frame: "frame" (RGB uint8), "frame_index", "timestamp_s".

        Args:
            fps: Keep at most this many frames per second.
            size: Scale frames to this (height, width).
            frame_count: Keep this many frames, evenly spaced in time.
            keyframes_only: Keep only key frames.
            start_column, end_column: Columns with seconds. Keep `start <= timestamp_s < end`.
            crop: "center" crops to the aspect ratio of `size` instead of stretching.
            tolerate_damage: Keep what a player would show of a damaged file, and add "is_damaged".
            trust_index: Read nothing of an MP4 file but its index and the GOPs that are decoded. A
                file that was joined from several encodes can then give wrong rows.
            quality: "fast" omits H.264's deblocking and scales from fewer lines, which changes
                pixels by about 1% of their range.
            prefer_keyframes: Keep an interval's keyframe, if it has one, instead of its first
                frame. It needs `fps` or `frame_count`.
        """
        decoder = VideoDecoder(
            fps,
            size,
            frame_count=frame_count,
            keyframes_only=keyframes_only,
            start_column=start_column,
            end_column=end_column,
            crop=crop,
            tolerate_damage=tolerate_damage,
            trust_index=trust_index,
            quality=quality,
            prefer_keyframes=prefer_keyframes,
        )
        stage = build_stage("flat_map", decoder, options, default_name="decode_video")
        return self._add_stage(stage)

    def decode_image(
        self,
        size: tuple[int, int] | None = None,
        crop: Literal["center"] | None = None,
        quality: Literal["exact", "fast"] = "exact",
        **options: Unpack[ExecutionOptions],
    ) -> Self:
        """Replace "data" with "image" (RGB uint8). `size` and `crop` are as for `decode_video`.

        Args:
            quality: "fast" reduces a large JPEG file while it is decoded, which changes its pixels.
        """
        decoder = ImageDecoder(size, crop=crop, quality=quality)
        return self._add_stage(build_stage("map", decoder, options, default_name="decode_image"))

    def decode_audio(
        self,
        sample_rate: int = 16_000,
        window_s: float = 1.0,
        tolerate_damage: bool = False,
        if_missing: Literal["error", "skip"] = "error",
        start_column: str | None = None,
        end_column: str | None = None,
        **options: Unpack[ExecutionOptions],
    ) -> Self:
        """Replace "data" with a row per `window_s` seconds: "samples" and "timestamp_s".

        Args:
            tolerate_damage: As for `decode_video`.
            if_missing: "skip" gives a file without an audio track no rows, instead of an error.
            start_column, end_column: Columns with seconds. Keep the samples from start to end.
        """
        decoder = AudioDecoder(
            sample_rate,
            window_s,
            tolerate_damage=tolerate_damage,
            if_missing=if_missing,
            start_column=start_column,
            end_column=end_column,
        )
        stage = build_stage("flat_map", decoder, options, default_name="decode_audio")
        return self._add_stage(stage)

    def drop_similar_frames(
        self, threshold: float, column: str = "frame", **options: Unpack[ExecutionOptions]
    ) -> Self:
        """Keep an input's first frame, and each that differs from the last one kept.

        Args:
            threshold: The mean absolute difference that a frame must exceed, from 0 to 1, as a
                share of the range of a pixel.
        """
        from headrace.media.similarity import SimilarFrameFilter

        fn = SimilarFrameFilter(threshold, column)
        return self._add_stage(
            build_stage(
                "flat_map", fn, options, default_name="drop_similar_frames", is_grouped=True
            )
        )

    def store_files(
        self,
        column: str,
        uri: str | os.PathLike[str],
        suffix: str = "",
        **options: Unpack[ExecutionOptions],
    ) -> Self:
        """Store the bytes in `column` as an object under `uri`, and replace them with its URI.

        The object's name is the SHA-256 of its content, followed by `suffix`, in a directory for
        the table and the input. None stays None.
        An upload waits through any outage, whatever `timeout_s` is.
        """
        storer = FileStorer(column, self._normalize_output_uri(uri, f"0{suffix}"), suffix)
        stage = build_stage("map", storer, options, default_name="store_files")
        return self._add_stage(replace(stage, timeout_s=UPLOAD_TIMEOUT_S))

    def write_delta(
        self,
        uri: str | os.PathLike[str],
        *,
        version: str = "",
        on_change: OnChange = "error",
        max_error_rate: float | None = None,
        volatile_columns: Iterable[str] = (),
        volatile_files: Iterable[str | os.PathLike[str]] = (),
        volatile_values: Iterable[str] = (),
        schema: "pa.Schema | None" = None,
    ) -> Self:
        """Write the rows, with "input_id" and "row_index", to the Delta table at `uri`.

        Inputs that fail are recorded in the table `<uri>/_errors`.

        Args:
            version: Identifies what the stages load from elsewhere, such as a model's weights.
            on_change: What to do if other stages or another `version` wrote the table. "error"
                refuses the job, "replay" accepts other stages if they compute the stored rows,
                "reprocess" replaces the old outcomes, and "keep" keeps them unchecked.
            max_error_rate: Stop the job when more than this share of the inputs has error entries.
                By default there is no limit, but a stage that fails for every input stops the job
                without entries; 1 records them all the same.
            volatile_columns: Columns that may differ between runs of one pipeline, such as a date.
            volatile_files: The absolute paths, directories and globs of local files that stages
                read, and that may differ between jobs and workers, such as this week's labels.
            volatile_values: The names of variables, arguments and attributes that may differ
                between jobs, such as a run's id or a cache. The fingerprint omits them.
            schema: The names and types of the columns, for this job and all later ones. An input
                with a row that does not fit gets an error entry.
        """
        table_uri = self._normalize_output_uri(uri, "_delta_log/0.json")
        for storer in (stage.fn for stage in self.stages):
            if isinstance(storer, FileStorer) and is_within(storer.root_uri, table_uri):
                raise ConfigurationError(
                    f"store_files writes to {redact_text(storer.root_uri)}, inside the table, "
                    "where a vacuum would delete its files. Store them beside the table."
                )
        if max_error_rate is not None and not 0 <= max_error_rate <= 1:
            raise ConfigurationError(f"max_error_rate must be from 0 to 1, not {max_error_rate!r}")
        return replace(
            self._remove_probed_data()._add_stage(build_stage("write", None, {"name": "write"})),
            table_uri=table_uri,
            version=str(version),
            declared_schema=None if schema is None else _encode_schema(schema),
            volatile_columns=validate_column_names("volatile_columns", volatile_columns),
            volatile_files=validate_file_patterns(volatile_files),
            volatile_values=validate_variable_names(volatile_values),
            on_change=validate_on_change(on_change),
            max_error_rate=None if max_error_rate is None else float(max_error_rate),
        )

    def take(self, row_count: int = 5) -> list[dict[str, Any]]:
        """Return the first rows, computed in this process without a memory budget. Write nothing.

        A damaged or missing input is skipped with a warning. Any other exception propagates.
        """
        from headrace.pipeline.fingerprint import ignore_stage_effects
        from headrace.pipeline.preview import take_rows

        row_count = validate_count("row_count", row_count)
        merged = MergedPipelines(self.source, [self])
        merged.pin_snapshot()
        with record_stage_effects() as pickle_stage:
            specs = merged.build_stage_specs(pickle_stage)[: len(self.stages)]
            with ignore_stage_effects(merged.stages):
                return take_rows(merged.source, specs, row_count)

    def _normalize_output_uri(self, uri: str | os.PathLike[str], path: str) -> str:
        """`path` is that of a typical file under `uri`."""
        output_uri = normalize_uri(uri).rstrip("/")
        if not (output_uri.startswith("/") or is_object_store(output_uri)):
            raise ConfigurationError(
                f"cannot write to {redact_text(os.fspath(uri))!r}: expected a directory or an "
                "s3://, gs:// or az:// prefix"
            )
        if isinstance(self.source, FileSource) and matches_pattern(
            self.source.pattern, f"{output_uri}/{path}"
        ):
            raise ConfigurationError(
                f"{redact_text(output_uri)} is in the directory that read_files lists, so its "
                "files would become inputs. Write elsewhere, or pass a glob that excludes them."
            )
        if isinstance(self.source, ResultSource) and is_within(output_uri, self.source.uri):
            raise ConfigurationError(
                f"{redact_text(output_uri)} is in the table that the pipeline reads; write to "
                "another table or directory"
            )
        return output_uri

    def _remove_probed_data(self) -> Self:
        """A table of metadata would otherwise hold a copy of each file."""
        functions = (stage.fn for stage in reversed(self.stages) if stage.kind != "filter")
        if not isinstance(next(functions, None), MediaProber):
            return self
        return self._add_stage(build_stage("map", remove_data, {}, default_name="remove_data"))

    def _add_stage(self, stage: Stage) -> Self:
        if self.table_uri is not None:
            raise ConfigurationError("write_delta() must be the last stage of a pipeline")
        stages = (*self.stages, stage)
        assign_stage_names(stages)  # Refuses a duplicate name at the line that adds it.
        return replace(self, stages=stages)


def _encode_schema(schema: "pa.Schema") -> str:
    from headrace.table.writing.declaration import encode_declared_schema  # It imports pyarrow.

    return encode_declared_schema(schema)
