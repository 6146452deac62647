#include "media/fragment_builder.h"

#include "media/box_writer.h"
#include "media/fragment_flags.h"

namespace touchline::media {
namespace {

constexpr std::uint64_t sync_sample = 0x2000000;
constexpr std::uint64_t dependent_sample = 0x1010000;
constexpr std::size_t box_header_bytes = 8;

/// Returns where its data offset is, which it leaves as 0.
std::size_t append_trun(std::string& out, const sample_run& run) {
  const std::uint64_t count = run.samples.size();
  const std::uint64_t flags = version_1 | has_data_offset | has_durations | has_sizes | has_sample_flags |
                              (run.composition_offset != 0 ? has_composition_offsets : 0);
  append_words(out, {flags, count, 0});
  const std::size_t offset_at = out.size() - 4;
  for (std::uint64_t index = 0; index < count; ++index) {
    const std::string_view sample = run.samples[index];
    const std::uint64_t share = (run.duration * (index + 1) / count) - (run.duration * index / count);
    append_words(out, {run.durations.empty() ? share : run.durations[index], sample.size(),
                       !run.codec || is_idr_sample(*run.codec, sample) ? sync_sample : dependent_sample});
    append_number(out, run.composition_offset, width_if(flags & has_composition_offsets));
  }
  return offset_at;
}

}  // namespace

std::string build_fragment(std::uint32_t sequence, std::span<const sample_run> runs) {
  std::string out;
  std::vector<std::size_t> offset_fields;
  std::size_t data_bytes = 0;
  append_box(out, "moof", [&] {
    append_box(out, "mfhd", [&] { append_words(out, {0, sequence}); });
    for (const sample_run& run : runs) {
      append_box(out, "traf", [&] {
        append_box(out, "tfhd", [&] { append_words(out, {base_is_moof, run.track_id}); });
        append_box(out, "tfdt",
                   [&] { append_words(out, {version_1, run.decode_time >> 32, run.decode_time}); });
        append_box(out, "trun", [&] { offset_fields.push_back(append_trun(out, run)); });
      });
      for (const std::string_view sample : run.samples) {
        data_bytes += sample.size();
      }
    }
  });
  out.reserve(out.size() + box_header_bytes + data_bytes);
  append_box(out, "mdat", [&] {
    for (std::size_t index = 0; index < runs.size(); ++index) {
      set_number(out, offset_fields[index], out.size(), 4);
      for (const std::string_view sample : runs[index].samples) {
        out += sample;
      }
    }
  });
  return out;
}

}  // namespace touchline::media
