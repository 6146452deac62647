#include "manifest/dash.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <span>

#include "manifest/dash_protection.h"
#include "manifest/dates.h"
#include "manifest/periods.h"
#include "manifest/targets.h"
#include "media/retiming.h"
#include "media/track_listing.h"
#include "media/xml.h"
#include "model/tracks.h"
#include "util/bytes.h"

namespace touchline::manifest {
namespace {

using segments = std::span<const listed_segment>;
using media::xml::escape;

/// One more than in HLS, since a player learns of a segment only when it next reloads.
constexpr millis segments_behind = 4;
/// Sound ends up to a frame before or after the picture. dash.js pauses for good if it plays past the last
/// period's end, and Shaka waits for good if a track that it has fetched stops short of the presentation's.
constexpr millis sound_overhang_ms = 50;
/// After those of the tracks.
constexpr std::size_t first_subtitles_id = 100;

std::string duration_text(millis span_ms) {
  return fmt::format("PT{}.{:03}S", span_ms / 1000, span_ms % 1000);
}

/// With the space before it, or nothing for an empty value.
std::string attribute(std::string_view name, const std::string& value) {
  return value.empty() ? "" : fmt::format(" {}=\"{}\"", name, escape(value));
}

std::string attribute(std::string_view name, std::uint64_t value) {
  return value == 0 ? "" : fmt::format(" {}=\"{}\"", name, value);
}

/// Given one, dash.js asks the browser about the codecs in a way that fails for picture and sound together.
std::string frame_rate_of(const model::track& track) {
  const std::uint32_t frames =
      model::is_video(track) && track.codecs().find(',') == std::string::npos ? track.frames_per_1000_s() : 0;
  return frames % 1000 == 0 ? attribute("frameRate", frames / 1000)
                            : attribute("frameRate", fmt::format("{}/1000", frames));
}

/// Shaka pairs renditions across periods by their codecs, and does so again at each reload, by those that it
/// is playing then. If that gives another pairing, it stops fetching the picture. A level is only an upper
/// bound.
std::string with_highest_level(std::string codecs, std::span<const rendition> set) {
  constexpr std::size_t level_at = std::string_view("avc1.6400").size();
  for (const rendition& each : set) {
    if (codecs.starts_with("avc") && each.track.codecs().starts_with(codecs.substr(0, level_at))) {
      codecs = std::max(codecs, each.track.codecs());
    }
  }
  return codecs;
}

/// Players start with the main one.
std::string roles_of(const model::track& track, bool is_default) {
  const auto descriptor = [](std::string_view name, std::string_view value) {
    return fmt::format("<{} schemeIdUri=\"urn:mpeg:dash:role:2011\" value=\"{}\"/>\n", name, value);
  };
  const std::string_view role = media::dash_role_of(track);
  std::string text = track.name().empty() ? "" : fmt::format("<Label>{}</Label>\n", escape(track.name()));
  text += model::is_for_accessibility(track) && role != "main" ? descriptor("Accessibility", role) : "";
  text += is_default ? descriptor("Role", "main") : "";
  return text + (is_default && role == "main" ? "" : descriptor("Role", role == "main" ? "alternate" : role));
}

class period_writer {
 public:
  period_writer(const feed::match& match, const dash_options& options) : match_(match), options_(options) {}

  dash_body write() && {
    const model::seal& newest = match_.newest_seal();
    const std::vector<period_run> runs = period_runs();
    const model::seal& oldest = *list_of(0).segments.front().sealed;
    const millis start_ms = starts_ms(oldest) + (runs.empty() ? 0 : runs.front().later_ms);
    const millis zero_ms = options_.starts_at_zero && list_of(0).ended ? start_ms : 0;
    const track_selection offered = options_.viewer.only ? *options_.viewer.only : first_offer(oldest);
    for (const period_run& run : runs) {
      if (&run == &runs.back() || !options_.counts_segments) {
        write_period(run.listed, offered, zero_ms - run.later_ms);
      }
    }
    return {
        .pieces = absl::StrSplit(text_, licence_mark),
        .offered = offered,
        .written_tracks = written_tracks_,
        .ended = list_of(0).ended,
        .epoch_ms = newest.period().epoch_ms() + zero_ms,
        .start_ms = start_ms - zero_ms,
        .end_ms = presentation_ms(newest.period(), media_end_ms(newest)) - zero_ms,
        .outages_ms = std::max<millis>(newest.time_ms() - newest.period().epoch_ms() - starts_ms(newest), 0) /
                      1000 * 1000,
        .segment_ms = usual_segment_ms(match_)};
  }

 private:
  struct period_run {
    segments listed;
    millis later_ms = 0;  // than its seals say
  };

  template <class... Arguments>
  void print(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    fmt::format_to(std::back_inserter(text_), format, std::forward<Arguments>(arguments)...);
  }

  static millis starts_ms(const model::seal& sealed) {
    return presentation_ms(sealed.period(), media_start_ms(sealed));
  }

  /// dash.js and Shaka both stop at a hole between periods, so those before lost segments move up to close
  /// it.
  std::vector<period_run> period_runs() {
    std::vector<period_run> runs;
    for (segments rest = list_of(0).segments; !rest.empty();) {
      const segments same =
          std::ranges::equal_range(rest, rest.front().discontinuities, {}, &listed_segment::discontinuities);
      const bool lost = is_lost(same.front());
      const segments run(same.begin(),
                         std::ranges::find(same, !lost, std::bind_front(&period_writer::is_lost, this)));
      rest = rest.subspan(run.size());
      if (lost) {
        continue;
      }
      if (!runs.empty() && runs.back().listed.back().number + 1 != run.front().number) {
        const model::seal& last = *runs.back().listed.back().sealed;
        for (period_run& earlier : runs) {
          earlier.later_ms +=
              starts_ms(*run.front().sealed) - presentation_ms(last.period(), media_end_ms(last));
        }
      }
      runs.push_back({run});
    }
    return runs;
  }

  /// Those of the period that is being written.
  [[nodiscard]] segments in_period(segments all) const {
    return {std::ranges::lower_bound(all, period_.front().number, {}, &listed_segment::number),
            std::ranges::upper_bound(all, period_.back().number, {}, &listed_segment::number)};
  }

  /// No track has it. A player that keeps to one period is left to pass over it by itself.
  [[nodiscard]] bool is_lost(const listed_segment& one) const {
    return one.gap && options_.follows_periods && one.sealed->tracks(0).media().hashes().empty();
  }

  /// A Representation has one init, so a rendition that began in mid-period must be able to share its
  /// stand-in's.
  track_selection first_offer(const model::seal& oldest) {
    track_selection offered =
        options_.lists_all ? selection_from(match_, oldest) : selection_of(present(match_, options_.viewer));
    for (const rendition& each : present(match_, {.only = offered}).renditions) {
      const auto begins = [](const listed_segment& before, const listed_segment& after) {
        return before.discontinuities == after.discontinuities && before.served != after.served;
      };
      if (const segments listed = list_of(each.id).segments;
          !options_.shares_inits && std::ranges::adjacent_find(listed, begins) != listed.end()) {
        offered.tracks &= ~(std::uint64_t{1} << each.id);
      }
    }
    return offered;
  }

  /// Whole segments, since the last that an earlier release sealed.
  const segment_list& list_of(track_id track) {
    const auto [entry, is_new] = lists_.try_emplace(track);
    if (is_new) {
      listing_options wanted{.track = track};
      if (options_.lists_all) {
        wanted.exactly = match_.seals.size();
      }
      entry->second = list_segments(match_, wanted);
      std::erase_if(entry->second.segments, [this](const listed_segment& each) {
        return each.open || each.sealed->period().epoch_ms() != match_.newest_seal().period().epoch_ms();
      });
    }
    return entry->second;
  }

  /// In the period that is being written. None if the track has nothing to play there.
  segments segments_of(track_id track) {
    const segments own = in_period(list_of(track).segments);
    return !options_.keeps_empty_tracks && std::ranges::all_of(own, &listed_segment::gap) ? segments() : own;
  }

  void begin_period(millis zero_ms) {
    const model::seal& first = *period_.front().sealed;
    const model::seal& last = *period_.back().sealed;
    const segments all = list_of(0).segments;
    model::period period = last.period();
    std::string id = std::to_string(period_.front().discontinuities);
    if (first.number() > all.front().number && is_lost(all[first.number() - all.front().number - 1])) {
      id += fmt::format("-{}", first.number());
      period.set_start_ms(presentation_ms(period, media_start_ms(first)));
      period.set_media_start_ms(media_start_ms(first));
    }
    const millis start_ms = static_cast<millis>(period.start_ms()) - zero_ms;
    media_start_ms_ = static_cast<millis>(period.media_start_ms()) - std::min<millis>(start_ms, 0);
    print(R"(<Period id="{}" start="{}")", id, duration_text(std::max<millis>(start_ms, 0)));
    if (list_of(0).ended && last.number() + 1 == match_.next()) {
      const millis end_ms = presentation_ms(period, media_end_ms(last)) - zero_ms + sound_overhang_ms;
      text_ += attribute("duration", duration_text(end_ms - std::max<millis>(start_ms, 0)));
    }
    text_ += ">\n";
  }

  /// The period's last seal, with the tracks that came after it too. Shaka cannot play a match that has sound
  /// in only some periods.
  [[nodiscard]] model::seal tracks_of_period() const {
    model::seal all = *period_.back().sealed;
    const auto& known = match_.newest_seal().tracks();
    if (all.tracks().empty() && !known.empty()) {
      *all.add_tracks() = present(match_, {.as_of = period_.back().sealed}).renditions.front().track;
    }
    while (all.tracks_size() < known.size()) {
      const model::track& later = known[all.tracks_size()];
      *all.add_tracks() = later;
    }
    return all;
  }

  void write_period(segments run, track_selection tracks, millis zero_ms) {
    period_ = run;
    begin_period(zero_ms);
    const model::seal described = tracks_of_period();
    presentation offered =
        present(match_, {.language = options_.viewer.language, .only = tracks, .as_of = &described});
    std::erase_if(offered.renditions, [this](const rendition& each) { return segments_of(each.id).empty(); });
    for (std::span rest(offered.renditions); !rest.empty();) {
      const auto others =
          std::ranges::stable_partition(rest, [first = rest.front().track](const rendition& each) {
            return model::same_format(each.track, first);
          });
      write_renditions(rest.first(rest.size() - others.size()));
      rest = rest.last(others.size());
    }
    for (const sound_set& set : offered.sounds) {
      for (const commentary& each : set.commentaries) {
        if (each.id && !segments_of(*each.id).empty()) {
          write_commentary(*each.id, each.track, each.is_default);
        }
      }
    }
    for (const subtitle_choice& each : offered.subtitles) {
      write_subtitles(each);
    }
    text_ += "</Period>\n";
  }

  void begin_set(std::size_t id, const model::track& track, bool is_default) {
    const char* const type = model::is_video(track) ? "video" : "audio";
    const bool is_text = track.kind() == model::subtitle_track;
    print(
        "<AdaptationSet id=\"{}\" contentType=\"{}\" mimeType=\"{}/mp4\"{}{} segmentAlignment=\"true\"{}>\n",
        id, is_text ? "text" : type, is_text ? "application" : type, attribute("lang", track.language()),
        attribute("selectionPriority", is_default ? 2 : 0),
        attribute("startWithSAP", track.independent() ? 1 : 0));
  }

  void write_renditions(std::span<const rendition> renditions) {
    const rendition& first = renditions.front();
    begin_set(first.id, first.track, false);
    text_ += content_protection(match_.info.choices(), segments_of(first.id));
    text_ += "<InbandEventStream schemeIdUri=\"https://aomedia.org/emsg/ID3\" value=\"\"/>\n";
    for (const auto& [id, track, rates] : renditions) {
      print("<Representation id=\"{}\" bandwidth=\"{}\"{}{}{}{}>\n", id, rates.peak,
            attribute("codecs", options_.states_one_level ? with_highest_level(track.codecs(), renditions)
                                                          : track.codecs()),
            attribute("width", track.width()), attribute("height", track.height()), frame_rate_of(track));
      end_representation(id, "", options_.follows_periods && options_.shares_inits ? "&rendition=any" : "");
    }
    text_ += "</AdaptationSet>\n";
  }

  void write_commentary(track_id id, const model::track& track, bool is_default) {
    begin_set(id, track, is_default);
    text_ += content_protection(match_.info.choices(), segments_of(id)) + roles_of(track, is_default);
    print("<Representation id=\"{}\" bandwidth=\"{}\"{}>\n", id, rates_of(track).peak,
          attribute("codecs", track.codecs()));
    if (track.channels() != 0) {
      print(
          "<AudioChannelConfiguration schemeIdUri=\"urn:mpeg:dash:23003:3:audio_channel_configuration:2011\" "
          "value=\"{}\"/>\n",
          track.channels());
    }
    end_representation(id, options_.marks_alternatives && !is_default ? "&alternative=1" : "", "");
    text_ += "</AdaptationSet>\n";
  }

  void write_subtitles(const subtitle_choice& choice) {
    if (!subtitles_) {
      subtitles_ = derived_list(list_of(0), {list_content::type::subtitles});
    }
    const segments listed = in_period(subtitles_->segments);
    begin_set(first_subtitles_id + choice.index, choice.track, choice.is_default);
    print("{}<Representation id=\"{}\" bandwidth=\"2000\" codecs=\"wvtt\">\n",
          roles_of(choice.track, choice.is_default), first_subtitles_id + choice.index);
    write_template(listed, 1000, fmt::format("subtitles/{}/init.mp4", choice.index),
                   fmt::format("subtitles/{}/$Number$.mp4", choice.index));
    text_ += "</Representation>\n</AdaptationSet>\n";
  }

  /// The init is the track's own, although some of its segments may be another's.
  void end_representation(track_id id, std::string_view init_query, std::string_view query) {
    written_tracks_ |= std::uint64_t{1} << id;
    const segments listed = segments_of(id);
    const listed_segment& own = *std::ranges::min_element(listed, {}, [](const listed_segment& each) {
      return std::tuple(each.gap, each.init_hash.empty(), each.substituted);
    });
    // A timeline cannot leave out a number, and Shaka and dash.js both stop at a 404.
    const std::string media_query = options_.follows_periods ? fmt::format("?gap=empty{}", query) : "";
    write_template(listed, own.media.timescale,
                   own.init_hash.empty() ? ""
                                         : fmt::format("{}init.mp4?v={}{}", folder_of(id),
                                                       util::to_hex(own.init_hash), init_query),
                   fmt::format("{}$Number$.m4s{}", folder_of(id),
                               options_.counts_segments ? "?counted=1" : media_query));
    text_ += "</Representation>\n";
  }

  void write_template(segments listed, std::uint32_t timescale, const std::string& init,
                      const std::string& media) {
    print("<SegmentTemplate{}{}", attribute("initialization", init), attribute("media", media));
    // Shaka cannot seek past the suggested delay, and takes a new one only from a manifest that has this.
    text_ += options_.lists_all && !list_of(0).ended ? " availabilityTimeOffset=\"0.001\"" : "";
    if (options_.counts_segments) {
      write_count();
    } else {
      print(" timescale=\"{}\" presentationTimeOffset=\"{}\" startNumber=\"{}\">\n<SegmentTimeline>",
            timescale, media::rescale(media_start_ms_, 1000, timescale),
            (listed.empty() ? period_ : listed).front().number);
      write_timeline(listed, timescale);
    }
    text_ += "</SegmentTimeline>\n</SegmentTemplate>\n";
  }

  /// FFmpeg starts a minute before the end of the last entry, wherever that lies. At each reload it finds its
  /// place again by time, which keeps its number if both timelines list that, or if the new one ends earlier.
  /// So this one runs past the newest segment, and lies after any real timestamp, which a player that keeps
  /// no cookies gets once the match has ended. If failed requests take such a player's number past the
  /// timeline, it goes on from the end of the last entry.
  void write_count() {
    constexpr std::int64_t zero_s = std::int64_t{1} << 54;
    constexpr std::int64_t step_s = 60 / segments_behind;
    const std::int64_t oldest = list_of(0).segments.front().number;
    const std::int64_t first =
        options_.lists_all ? oldest : std::max<std::int64_t>(oldest, match_.next() - (segments_behind - 1));
    print(
        " timescale=\"1\" startNumber=\"0\">\n<SegmentTimeline><S t=\"{}\" d=\"{}\" r=\"{}\"/><S t=\"{}\" "
        "d=\"1\"/>",
        zero_s, step_s, match_.next() + segments_behind,
        zero_s + ((first + segments_behind - 1) * step_s) - 1);
  }

  void write_timeline(segments listed, std::uint32_t timescale) {
    struct run {
      std::int64_t start = 0;
      std::int64_t duration = 0;
      std::int64_t count = 1;

      [[nodiscard]] std::int64_t end() const { return start + (duration * count); }
    };
    std::vector<run> runs;
    for (const listed_segment& each : listed) {
      // Players count in doubles.
      const auto ticks = [&](std::uint64_t own) {
        return std::clamp<std::int64_t>(
            media::rescale(static_cast<std::int64_t>(own), std::max(each.media.timescale, 1U), timescale), 0,
            std::int64_t{1} << 53);
      };
      const run next{ticks(each.media.start), ticks(each.media.duration)};
      if (!runs.empty() && runs.back().end() == next.start && runs.back().duration == next.duration) {
        ++runs.back().count;
      } else {
        runs.push_back(next);
      }
    }
    for (std::int64_t end = -1; const run& each : runs) {
      print("<S{} d=\"{}\"{}/>",
            std::exchange(end, each.end()) == each.start ? "" : fmt::format(" t=\"{}\"", each.start),
            each.duration, attribute("r", each.count - 1));
    }
  }

  const feed::match& match_;
  const dash_options& options_;
  std::map<track_id, segment_list> lists_;
  std::optional<segment_list> subtitles_;
  segments period_;  // track 0's, in the period that is being written
  millis media_start_ms_ = 0;
  std::uint64_t written_tracks_ = 0;
  std::string text_;
};

}  // namespace

std::optional<dash_body> dash_periods(const feed::match& match, const dash_options& options) {
  return match.newest_seal().has_period() ? std::optional(period_writer(match, options).write())
                                          : std::nullopt;
}

std::string dash_head(const dash_body& body, const dash_session& session) {
  std::string text = fmt::format(
      "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n"
      "<MPD xmlns=\"urn:mpeg:dash:schema:mpd:2011\" xmlns:cenc=\"urn:mpeg:cenc:2013\" "
      "xmlns:dashif=\"https://dashif.org/CPS\" xmlns:mspr=\"urn:microsoft:playready\" "
      "xmlns:touchline=\"urn:touchline:dash\" "
      "profiles=\"urn:mpeg:dash:profile:isoff-live:2011\" availabilityStartTime=\"{}\" publishTime=\"{}\" "
      "minBufferTime=\"{}\" ",
      date_text(body.epoch_ms), date_text(body.epoch_ms + body.end_ms + (body.ended ? 1 : 0)),
      duration_text(body.segment_ms));
  if (body.ended) {
    text += fmt::format("type=\"static\" mediaPresentationDuration=\"{}\">\n",
                        duration_text(std::max<millis>(body.end_ms - sound_overhang_ms, 1)));
  } else {
    const millis listed_ms = body.end_ms - body.start_ms + body.segment_ms;
    const millis usual_depth_ms = std::min(millis{usual_listed_segments} * body.segment_ms, max_listed_ms);
    // Shaka sets its clock only once, and would jump past the newest segment to stay within the window.
    const millis depth_ms =
        usual_depth_ms + body.outages_ms + (session.waited_ms / (2 * body.segment_ms) * 2 * body.segment_ms);
    text += fmt::format(
        "type=\"dynamic\" minimumUpdatePeriod=\"{}\" timeShiftBufferDepth=\"{}\" "
        "suggestedPresentationDelay=\"{}\">\n",
        duration_text(body.segment_ms), duration_text(depth_ms + (session.behind != 0 ? listed_ms : 0)),
        duration_text(
            std::max((session.behind * body.segment_ms) + std::min(session.waited_ms, body.segment_ms),
                     segments_behind * body.segment_ms)));
  }
  for (const std::string& url : session.urls) {
    text += fmt::format("<BaseURL>{}/</BaseURL>\n", escape(url));
  }
  for (const std::string& url : session.urls) {
    text += fmt::format("<Location>{}</Location>\n",
                        escape(fmt::format("{}/manifest.mpd?{}", url, session.query)));
  }
  return text;
}

std::string dash_licence(const dash_session& session) {
  return fmt::format("<dashif:Laurl>{}/licence</dashif:Laurl>", escape(session.urls.front()));
}

std::string dash_tail(const model::seal& newest, const dash_session& session) {
  return fmt::format(
      "<UTCTiming schemeIdUri=\"urn:mpeg:dash:utc:direct:2014\" value=\"{}\"/>\n"
      "<UTCTiming schemeIdUri=\"urn:mpeg:dash:utc:http-xsdate:2014\" value=\"{}/clock\"/>\n</MPD>\n",
      dash_clock(newest, session.waited_ms), escape(session.urls.front()));
}

std::string dash_clock(const model::seal& newest, millis waited_ms) {
  return date_text(newest.period().epoch_ms() + presentation_ms(newest.period(), media_end_ms(newest)) +
                   std::clamp<millis>(waited_ms, 0, newest.duration_ms()));
}

}  // namespace touchline::manifest
