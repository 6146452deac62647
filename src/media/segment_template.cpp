#include "media/segment_template.h"

#include <utility>

#include "media/box_writer.h"
#include "media/fragment_flags.h"
#include "media/multiplex.h"
#include "media/silence.h"
#include "media/unsupported.h"
#include "util/assert.h"

namespace touchline::media {
namespace {

constexpr const char* damaged_segment = "its fMP4 boxes are damaged";
constexpr std::size_t plain_header_bytes = 8;

void copy_field(field_reader& from, std::string& out, std::size_t width_bytes) {
  append_number(out, from.number(width_bytes), width_bytes);
}

bool copy_sample(std::string_view sample, std::string& out) {
  out += sample;
  return false;
}

}  // namespace

/// Writes each fragment afresh, with every size and offset explicit, and with its runs' data in their order.
class segment_template::builder {
 public:
  enum class other_tracks : std::uint8_t { kept, dropped };

  builder(std::string_view segment, std::uint32_t track_id, sample_rewriter rewrite, other_tracks others)
      : segment_(segment),
        track_id_(track_id),
        rewrite_(rewrite),
        separates_(others == other_tracks::dropped),
        unclaimed_bytes_(segment.size()) {}

  /// Of the track that is rewritten.
  builder& lead_with(const model::retiming& sound) {
    frame_duration_ = std::max(sound.frame_duration(), 1U);
    silent_frame_ = silent_frame(sound.aac_channels());
    silent_frames_ = silent_frame_.empty() ? 0 : std::max(sound.lead(), 0) / frame_duration_;
    ticks_to_cut_ = -std::int64_t{sound.lead()};
    return *this;
  }

  /// Any tables that the segment had give way to new ones.
  builder& protect_with(std::optional<sample_protector> protect) {
    if (protect) {
      protect_.emplace(*protect);
    }
    return *this;
  }

  std::vector<piece> build() {
    write_segment();
    end_piece(false);
    return std::move(pieces_);
  }

  /// For a rewriter that leaves no gaps.
  std::string build_whole() {
    write_segment();
    TOUCHLINE_ASSERT(pieces_.empty());
    return std::move(unshared_);
  }

 private:
  void write_segment() {
    std::string_view rest = segment_;
    while (const auto next = take_box(rest)) {
      if (next->type == "moof") {
        write_fragment(*next);
      } else if (next->type == "styp" || next->type == "emsg" || next->type == "prft") {
        unshared_ += next->whole;
      }
    }
    require(rest.empty() && samples_ > 0, "it is not an fMP4 media segment");
  }

  struct track_header {
    std::uint32_t id = 0;
    bool rewritten = false;
    std::uint64_t default_duration = 0;
    std::uint64_t default_size = 0;
    std::size_t base_offset = 0;
  };

  void end_piece(bool gap_follows) {
    if (!unshared_.empty() || gap_follows) {
      unshared_.shrink_to_fit();
      pieces_.push_back({share(std::exchange(unshared_, {})), {}, gap_follows});
    }
  }

  void write_fragment(const box& moof) {
    moof_offset_ = next_offset_ = static_cast<std::size_t>(moof.whole.data() - segment_.data());
    first_gap_ = gaps_;
    data_.assign(1, {});
    data_bytes_ = 0;
    tables_.clear();
    append_box(head_, "moof", [&] {
      for (std::string_view rest = moof.content; const auto child = take_box(rest);) {
        if (child->type == "traf") {
          write_or_drop_traf(child->content);
        } else {
          head_ += child->whole;
        }
      }
    });
    if (data_bytes_ == 0 && first_gap_ == gaps_) {
      head_.clear();
      offset_fields_.clear();
      return;
    }
    for (const std::size_t at : std::exchange(offset_fields_, {})) {
      add_to_u32(head_, at, head_.size() + plain_header_bytes);
    }
    write_growing_field(plain_header_bytes + data_bytes_, first_gap_);
    head_ += "mdat";

    if (patches_.empty()) {
      unshared_ += protect_ ? cenc::add_tables(head_, tables_) : head_;
      head_.clear();
    } else {
      end_piece(false);
      pieces_.push_back({share(std::exchange(head_, {})), std::exchange(patches_, {}), false,
                         std::exchange(tables_, {}), std::exchange(gap_owners_, {})});
    }
    for (std::string& between_gaps : data_) {
      const bool gap_follows = &between_gaps != &data_.back();
      if (unshared_.empty()) {
        unshared_ = std::move(between_gaps);
      } else {
        unshared_ += between_gaps;
      }
      if (gap_follows) {
        end_piece(true);
      }
    }
  }

  /// One that is dropped is read all the same, since the next one's samples may follow its own.
  void write_or_drop_traf(std::string_view traf) {
    const std::size_t head_bytes = head_.size();
    const std::size_t runs = offset_fields_.size();
    append_box(head_, "traf", [&] { write_traf(traf); });
    if (separates_ && field_reader(find_box(traf, {"tfhd"})).skip(4).u32() != track_id_) {
      head_.resize(head_bytes);
      offset_fields_.resize(runs);
    }
  }

  void write_traf(std::string_view traf) {
    field_reader fields(find_box(traf, {"tfhd"}));
    const std::uint64_t flags = fields.skip(1).number(3);
    require((flags & has_base_offset) == 0, "its samples have absolute offsets");
    const std::uint32_t track_id = fields.u32();
    tables_.resize(protect_ ? tables_.size() + 1 : 0);
    track_header track{.id = track_id,
                       .rewritten = track_id == track_id_,
                       .base_offset = (flags & base_is_moof) != 0 ? moof_offset_ : next_offset_};
    fields.skip(width_if(flags & has_description_index));
    track.default_duration = (flags & has_default_duration) != 0 ? fields.u32() : frame_duration_;
    track.default_size = fields.number(width_if(flags & has_default_size));
    require(!fields.overran(), damaged_segment);
    next_offset_ = track.base_offset;
    std::optional<std::size_t> start_field;
    while (const auto child = take_box(traf)) {
      if (child->type == "trun") {
        append_box(head_, "trun", [&] { write_trun(child->content, track); });
      } else if (child->type == "tfhd") {
        append_box(head_, "tfhd", [&] {
          append_number(head_, flags | base_is_moof, 4);
          field_reader header(child->content);
          const std::uint32_t id = header.skip(4).u32();
          append_number(head_, separates_ ? separate_track_id : id, 4);
          head_ += header.rest();
        });
      } else if (!protect_ || !cenc::is_table(child->type)) {
        head_ += child->whole;
        start_field = child->type == "tfdt" ? head_.size() - 8 : start_field;
      }
    }
    if (const std::uint64_t moved = std::exchange(start_moved_, 0); start_field && moved != 0) {
      set_number(head_, *start_field, field_reader(head_).skip(*start_field).number(8) + moved, 8);
    }
  }

  void write_trun(std::string_view trun, const track_header& track) {
    field_reader fields(trun);
    const std::uint64_t flags = fields.u32();  // with the version
    std::uint32_t count = fields.u32();
    const std::uint32_t silent = track.rewritten ? std::exchange(silent_frames_, 0) : 0;
    require((samples_ += std::size_t{count} + silent) <= max_samples, "it has too many samples");
    if ((flags & has_data_offset) != 0) {
      next_offset_ = track.base_offset + static_cast<std::size_t>(static_cast<std::int32_t>(fields.u32()));
    }
    const std::uint64_t first_flags = fields.number(width_if(flags & has_first_flags));
    while (track.rewritten && count > 0 && cut_sample(fields, flags, track)) {
      --count;
    }
    append_number(head_, flags | has_data_offset | has_sizes, 4);
    append_number(head_, count + silent, 4);
    offset_fields_.push_back(head_.size());
    write_growing_field(data_bytes_, first_gap_);
    append_number(head_, first_flags, width_if(flags & has_first_flags));
    for (std::uint32_t index = 0; index < silent; ++index) {
      write_silence(flags, track);
    }
    for (std::uint32_t index = 0; index < count; ++index) {
      copy_field(fields, head_, width_if(flags & has_durations));
      write_sample((flags & has_sizes) != 0 ? fields.u32() : track.default_size, track);
      copy_field(fields, head_, width_if(flags & has_sample_flags));
      copy_field(fields, head_, width_if(flags & has_composition_offsets));
    }
    require(!fields.overran(), damaged_segment);
  }

  /// Passes over a run's next sample, if most of it is still to be cut.
  bool cut_sample(field_reader& entries, std::uint64_t flags, const track_header& track) {
    field_reader entry = entries;
    const std::uint64_t duration = (flags & has_durations) != 0 ? entry.u32() : track.default_duration;
    if (std::cmp_less_equal(2 * ticks_to_cut_, duration)) {
      ticks_to_cut_ = 0;
      return false;
    }
    ticks_to_cut_ -= static_cast<std::int64_t>(duration);
    start_moved_ += duration;
    next_offset_ += (flags & has_sizes) != 0 ? entry.u32() : track.default_size;
    entries = entry.skip(width_if(flags & has_sample_flags) + width_if(flags & has_composition_offsets));
    return true;
  }

  void write_silence(std::uint64_t flags, const track_header& track) {
    start_moved_ -= (flags & has_durations) != 0 ? frame_duration_ : track.default_duration;
    append_number(head_, frame_duration_, width_if(flags & has_durations));
    append_number(head_, silent_frame_.size(), 4);
    append_number(head_, 0, width_if(flags & has_sample_flags) + width_if(flags & has_composition_offsets));
    data_.back() += silent_frame_;
    data_bytes_ += silent_frame_.size();
  }

  void write_sample(std::size_t size, const track_header& track) {
    require(size > 0 && size <= unclaimed_bytes_ && next_offset_ <= segment_.size() - size, damaged_segment);
    const std::string_view sample = segment_.substr(next_offset_, size);
    next_offset_ += size;
    unclaimed_bytes_ -= size;

    std::string& out = data_.back();
    const std::size_t start = out.size();
    const std::size_t gaps_before = gaps_;
    if (track.rewritten) {
      gaps_ += rewrite_(sample, out) ? 1 : 0;
    } else if (!separates_) {
      out += sample;
    }
    if (auto map = protect_ ? (*protect_)(track.id, std::span(out).subspan(start)) : std::nullopt) {
      if (gaps_ != gaps_before) {
        gap_owners_.push_back({gaps_before, tables_.size() - 1, tables_.back().size()});
      }
      tables_.back().push_back(*std::move(map));
    }
    data_bytes_ += out.size() - start;
    write_growing_field(out.size() - start, gaps_before);
    data_.resize(data_.size() + gaps_ - gaps_before);
  }

  /// It will also count the gaps from that one to the latest.
  void write_growing_field(std::size_t value, std::size_t first_gap) {
    if (first_gap < gaps_) {
      patches_.push_back({head_.size(), first_gap, gaps_});
    }
    append_number(head_, value, 4);
  }

  std::string_view segment_;
  std::uint32_t track_id_;
  sample_rewriter rewrite_;
  std::optional<sample_protector> protect_;
  bool separates_;
  std::size_t unclaimed_bytes_;  // so that runs which overlap cannot multiply the size
  std::size_t samples_ = 0;
  std::size_t gaps_ = 0;
  std::vector<piece> pieces_;
  std::string unshared_;  // the piece that is being written

  // What is left of the lead.
  std::uint32_t frame_duration_ = 0;
  std::string_view silent_frame_;
  std::uint32_t silent_frames_ = 0;
  std::int64_t ticks_to_cut_ = 0;
  std::uint64_t start_moved_ = 0;  // of the `traf` that is being written

  // The fragment that is being written.
  std::size_t moof_offset_ = 0;
  std::size_t next_offset_ = 0;  // of the next sample in `segment_`
  std::size_t first_gap_ = 0;
  std::string head_;  // its moof, and the header of its mdat
  std::vector<patch> patches_;
  std::vector<std::size_t> offset_fields_;
  std::vector<std::string> data_;  // split at its gaps
  std::size_t data_bytes_ = 0;
  std::vector<cenc::sample_table> tables_;  // by `traf`
  std::vector<gap_owner> gap_owners_;
};

segment_template::segment_template(std::string_view segment, std::uint32_t track_id, sample_rewriter rewrite,
                                   std::optional<sample_protector> protect)
    : pieces_(
          builder(segment, track_id, rewrite, builder::other_tracks::kept).protect_with(protect).build()) {}

std::vector<cenc::sample_table> segment_template::piece::tables_with(
    std::span<const cenc::subsample_map> gap_maps) const {
  std::vector<cenc::sample_table> filled = tables;
  for (const auto& [gap, table, sample] : gap_owners) {
    TOUCHLINE_ASSERT(gap < gap_maps.size());
    for (const cenc::subsample& each : gap_maps[gap]) {
      cenc::append(filled[table][sample], each);
    }
  }
  return filled;
}

segment_template::buffers segment_template::fill(std::span<const buffers> gaps,
                                                 std::span<const cenc::subsample_map> gap_maps) const {
  std::vector<std::size_t> bytes_before{0};
  std::size_t count = pieces_.size();
  for (const buffers& gap : gaps) {
    bytes_before.push_back(bytes_before.back());
    for (const shared_bytes& buffer : gap) {
      bytes_before.back() += buffer->size();
    }
    count += gap.size();
  }
  buffers chain;
  chain.reserve(count);
  auto next_gap = gaps.begin();
  for (const piece& each : pieces_) {
    if (each.patches.empty()) {
      chain.push_back(each.bytes);
    } else {
      std::string patched = *each.bytes;
      for (const patch& field : each.patches) {
        add_to_u32(patched, field.at, bytes_before.at(field.end_gap) - bytes_before.at(field.first_gap));
      }
      chain.push_back(share(each.tables.empty() ? std::move(patched)
                                                : cenc::add_tables(patched, each.tables_with(gap_maps))));
    }
    if (each.gap_follows) {
      chain.insert(chain.end(), next_gap->begin(), next_gap->end());
      ++next_gap;
    }
  }
  return chain;
}

std::vector<std::string_view> samples_of(std::string_view segment, std::uint32_t track_id) {
  std::vector<std::string_view> samples;
  const segment_template unused(segment, track_id, [&samples](std::string_view sample, std::string& /*out*/) {
    samples.push_back(sample);
    return false;
  });
  return samples;
}

std::string separate_track(std::string_view multiplex, std::uint32_t track_id) {
  using builder = segment_template::builder;
  bool has_samples = false;
  const auto copy = [&has_samples](std::string_view sample, std::string& out) {
    has_samples = true;
    out += sample;
    return false;
  };
  std::string separate = builder(multiplex, track_id, copy, builder::other_tracks::dropped).build_whole();
  return has_samples ? std::move(separate) : std::string();
}

std::string protect_samples(std::string_view segment, sample_protector protect) {
  using builder = segment_template::builder;
  return builder(segment, 0, copy_sample, builder::other_tracks::kept).protect_with(protect).build_whole();
}

std::string with_lead(std::string_view segment, const model::retiming& sound) {
  using builder = segment_template::builder;
  require(cenc::read_tables(segment).empty(), "it is encrypted");
  std::string moved = builder(segment, sound.track_id(), copy_sample, builder::other_tracks::kept)
                          .lead_with(sound)
                          .build_whole();
  require(!moved.empty(), "none of its sound would be left");
  return moved;
}

}  // namespace touchline::media
