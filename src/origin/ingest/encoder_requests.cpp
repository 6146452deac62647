#include "origin/ingest/encoder_requests.h"

#include <fmt/format.h>

#include <array>

#include "origin/encoder/anchor.h"
#include "origin/encoder/inits.h"
#include "origin/encoder/listings.h"
#include "origin/encoder/runs.h"
#include "origin/encoder/staging.h"
#include "origin/ingest/sealing.h"
#include "overlay/hls/playlists.h"
#include "pixels/verification.h"
#include "util/json.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::origin {
namespace {

using encoder::drop_cause;
using dropped_segments = std::vector<encoder::dropped_segment>;

constexpr int remembered_requests = 64;
/// In the order of `drop_cause`.
constexpr std::array drop_cause_names{"standby", "no_video", "too_late", "no_init"};

prometheus::Counter& drops(const char* cause) {
  return util::counter("touchline_encoder_segments_dropped_total",
                       "Segments uploaded under hls/ that viewers do not get", {{"cause", cause}});
}

publish_result refusal(drop_cause cause) {
  switch (cause) {
    case drop_cause::standby:
      return {409,
              "Another encoder is live on this match. This one stands by, and takes over if that one stops."};
    case drop_cause::no_video:
      return {409, "No video has come to go with this audio. Send both from one encoder."};
    case drop_cause::too_late:
      return {409, "Later segments have been published without this one. Check the path from the encoder."};
    case drop_cause::no_init:
      break;
  }
  return {
      409,
      "No initialisation segment that fits this segment has arrived. Restart the encoder, and give ffmpeg "
      "-hls_fmp4_init_resend 1."};
}

void put_in_force(video_head& head, const encoder_init& init) {
  set_init(head, init.hash(),
           {.track_id = init.track_id(),
            .timescale = init.timescale(),
            .default_sample_duration = init.default_sample_duration()});
}

/// Works on a copy of the video head, and writes it back by compare-and-set.
class encoder_request : public sealing {
 public:
  using sealing::sealing;

 protected:
  /// As operation::step(), but never after this request's own write.
  virtual void update(const match_metadata& match) = 0;

  [[nodiscard]] millis arrived_ms() const { return cluster_time_ms() - age_ms(); }
  [[nodiscard]] publish_result accepted(int status) const {
    return {status, util::dump({{"match", match_name()}})};
  }

  dropped_segments settle(video_head& head) const {
    return encoder::settle(*head.mutable_encoders(), cluster_time_ms());
  }

  void save(const match_metadata& match, video_head head, const dropped_segments& dropped,
            const publish_result& result) {
    sign(head, result);
    commit(match.id(), replace_head(match, head), result, [this, dropped] { report(dropped); });
  }

  /// Seals the segment with this id, if it is the one that is due.
  bool seal_if_due(const match_metadata& match, video_head head, const dropped_segments& dropped,
                   std::uint64_t id) {
    const auto due = encoder::take_due_segment(*head.mutable_encoders(), cluster_time_ms());
    const auto is_own = [id](const encoder::taken_segment& each) { return each.segment.id() == id; };
    if (!due || std::ranges::none_of(due->tracks.taken, is_own)) {
      return false;
    }
    for (const encoder::taken_segment& taken : due->tracks.taken) {
      if (!encoder::is_separate_audio(head.encoders(), taken.init) &&
          taken.segment.verified_init() != taken.init.hash() &&
          !takes_bands(match, taken.init.hash(), {taken.segment.hash()},
                       [&](const publish_result& refusal) { unstage(match, taken.segment, refusal); })) {
        return true;
      }
    }
    sign(head, sealed(201, head.next()));
    put_in_force(head, due->init);
    const segment_facts segment{due->segment.hash(), due->segment.size(), place_uploaded(head, *due),
                                due->tracks.tracks};
    seal(match, std::move(head), segment, [this, dropped] { report(dropped); });
    return true;
  }

 private:
  void step(const match_metadata& match) final {
    if (std::ranges::count(match.video().encoders().requests(), signature()) > 0) {
      answer(outcome_);
    } else {
      update(match);
    }
  }

  void unstage(const match_metadata& match, const staged_segment& segment, const publish_result& refusal) {
    log::warn("a staged segment was dropped",
              {{"match", match_name()}, {"path", segment.path()}, {"cause", refusal.text}});
    video_head head = match.video();
    auto& staged = *head.mutable_encoders()->mutable_staged();
    staged.erase(std::remove_if(staged.begin(), staged.end(),
                                [&segment](const auto& each) { return each.id() == segment.id(); }),
                 staged.end());
    save(match, std::move(head), {}, refusal);
  }

  void sign(video_head& head, const publish_result& result) {
    outcome_ = result;
    head.mutable_encoders()->add_requests(signature());
    encoder::keep_last(*head.mutable_encoders()->mutable_requests(), remembered_requests);
  }

  void report(const dropped_segments& dropped) const {
    for (const encoder::dropped_segment& segment : dropped) {
      drops(drop_cause_names.at(static_cast<std::size_t>(segment.cause))).Increment();
      if (segment.id != signature()) {  // this request's own refusal is logged with its answer
        log::warn("a staged segment was dropped",
                  {{"match", match_name()}, {"path", segment.path}, {"cause", refusal(segment.cause).text}});
      }
    }
  }

  publish_result outcome_;  // of its latest write, whose answer may be lost
};

class init_upload final : public encoder_request {
 public:
  init_upload(const publishing_context& context, std::string name, std::string path, std::string bytes)
      : encoder_request(context, std::move(name)),
        path_(std::move(path)),
        init_(blob::of(std::move(bytes))) {}

 private:
  void update(const match_metadata& match) override {
    video_head head = match.video();
    const auto info = media::read_init(*init_.bytes);
    const bool known = std::ranges::count(head.encoders().inits(), init_.hash, &encoder_init::hash) > 0;
    if (!info) {
      answer({422, "This initialisation segment describes no track. Give ffmpeg -hls_segment_type fmp4."});
    } else if (head.info().ended_ms() != 0) {
      answer(known ? accepted(200) : match_has_ended(match));
    } else if (const auto unfit = head.info().choices().pixels() && info->video
                                      ? pixels::check_init(*init_.bytes)
                                      : std::nullopt) {
      answer({422, *unfit});
    } else if (known || secure(init_)) {
      encoder_init init = encoder::describe_init(
          init_.hash,
          media::read_init(*overlay::served_init(head.info().choices(), init_.bytes)).value_or(*info));
      init.set_path(path_);
      init.set_arrived_ms(arrived_ms());
      encoder::add_init(*head.mutable_encoders(), init);
      if (head.next() == 0 && !encoder::is_separate_audio(head.encoders(), init)) {
        put_in_force(head, init);  // for viewers who join before the first segment
      }
      const dropped_segments dropped = settle(head);
      save(match, head, dropped, accepted(known ? 200 : 201));
    }
  }

  std::string path_;
  blob init_;
};

class segment_upload final : public encoder_request {
 public:
  segment_upload(const publishing_context& context, std::string name, std::string path,
                 std::optional<millis> delay_ms, std::string bytes, std::optional<millis> captured_ms)
      : encoder_request(context, std::move(name)),
        base_(blob::of(std::move(bytes))),
        segment_(encoder::describe_segment(base_.hash, *base_.bytes)) {
    segment_.set_id(signature());
    segment_.set_path(std::move(path));
    segment_.set_origin(context.view.self());
    if (delay_ms) {
      segment_.set_delay_ms(*delay_ms);
    }
    if (captured_ms) {
      segment_.set_captured_ms(*captured_ms);
    }
  }

 private:
  void update(const match_metadata& match) override {
    const encoder_state& stored = match.video().encoders();
    if (segment_.tracks().empty()) {
      answer({422, "This fMP4 segment is damaged, or lacks a tfdt box. Give ffmpeg -hls_segment_type fmp4."});
    } else if (match.video().info().ended_ms() != 0) {
      answer(encoder::run_with(stored, segment_) != nullptr ? accepted(200) : match_has_ended(match));
    } else if (const auto unfit = match.video().info().choices().pixels() ? pixels::check_slices(*base_.bytes)
                                                                          : std::nullopt) {
      answer({422, *unfit});
    } else if (stored.staged_size() < encoder::max_staged_segments || has_room_once_settled(match.video())) {
      stage(match);
    }
  }

  [[nodiscard]] bool has_room_once_settled(video_head head) const {
    settle(head);
    return head.encoders().staged_size() < encoder::max_staged_segments;
  }

  void stage(const match_metadata& match) {
    video_head head = match.video();
    adopt_init_in_force(head);
    segment_.set_arrived_ms(arrived_ms());
    segment_.set_staged_ms(cluster_time_ms());
    *head.mutable_encoders()->add_staged() = segment_;
    const dropped_segments dropped = settle(head);
    if (const auto own = std::ranges::find(dropped, signature(), &encoder::dropped_segment::id);
        own != dropped.end()) {
      save(match, head, dropped, refusal(own->cause));
    } else if (fits_its_run(match, *head.mutable_encoders()) && secure(base_) &&
               !seal_if_due(match, head, dropped, signature())) {
      save(match, head, dropped, outcome_of_staging(head.encoders()));
    }
  }

  /// Its encoder can only be told now. A segment whose init is not known yet is verified when it is due,
  /// and so is sound, whose picture may be yet to come.
  bool fits_its_run(const match_metadata& match, encoder_state& state) {
    const auto own = std::ranges::find(*state.mutable_staged(), signature(), &staged_segment::id);
    const encoder_run* run = encoder::find_run(state, own->run());
    if (run == nullptr || run->init_guessed() || run->init().hash().empty() || !run->init().video() ||
        (!run->has_sealed() && run->spans_size() == 1 && encoder::shares_folder(state, own->path()))) {
      return true;
    }
    own->set_verified_init(run->init().hash());
    return takes_bands(match, run->init().hash(), base_,
                       [this](const publish_result& unfit) { answer(unfit); });
  }

  [[nodiscard]] publish_result outcome_of_staging(const encoder_state& state) const {
    const auto own = std::ranges::find(state.staged(), signature(), &staged_segment::id);
    const encoder_run* original = own->duplicate() ? encoder::run_with(state, segment_) : nullptr;
    if (original == nullptr) {
      return {201, R"({"staged":true})"};
    }
    return original->standby() && !original->has_sealed() ? refusal(drop_cause::standby) : accepted(200);
  }

  /// One that came by PUT /init serves an encoder too.
  void adopt_init_in_force(video_head& head) const {
    const init_record& in_force = head.init();
    if (in_force.timescale() == 0 ||
        std::ranges::count(head.encoders().inits(), in_force.hash(), &encoder_init::hash) > 0) {
      return;
    }
    const media::init_info info{
        .track_id = in_force.track_id(),
        .timescale = in_force.timescale(),
        .default_sample_duration = in_force.default_sample_duration(),
        .video = std::ranges::any_of(segment_.tracks(), &encoder_track::has_delta_frames)};
    encoder::add_init(*head.mutable_encoders(), encoder::describe_init(in_force.hash(), info));
  }

  blob base_;
  staged_segment segment_;
};

/// Its end does not end the match: a stopped encoder writes one too, and may be started again.
class playlist_upload final : public encoder_request {
 public:
  /// False if it says nothing new.
  using addition = std::function<bool(encoder_state&, millis arrived_ms)>;

  playlist_upload(const publishing_context& context, std::string name, addition add)
      : encoder_request(context, std::move(name)), add_(std::move(add)) {}

 private:
  void update(const match_metadata& match) override {
    video_head head = match.video();
    if (head.info().ended_ms() == 0 && add_(*head.mutable_encoders(), arrived_ms())) {
      const dropped_segments dropped = settle(head);
      save(match, head, dropped, accepted(200));
    } else {
      answer(accepted(200));
    }
  }

  addition add_;
};

class delay_correction final : public encoder_request {
 public:
  delay_correction(const publishing_context& context, std::string name, millis delay_ms)
      : encoder_request(context, std::move(name)), delay_ms_(delay_ms) {}

 private:
  void update(const match_metadata& match) override {
    video_head head = match.video();
    if (head.info().ended_ms() != 0) {
      answer(match_has_ended(match));
    } else if (!refuse_if_late(match)) {
      encoder::correct_delay(*head.mutable_encoders(), delay_ms_);
      save(match, head, {}, {200, util::dump({{"match", match_name()}, {"delay_ms", delay_ms_}})});
    }
  }

  millis delay_ms_;
};

class staged_sealing final : public encoder_request {
 public:
  staged_sealing(const publishing_context& context, std::string name, std::uint64_t id)
      : encoder_request(context, std::move(name)), id_(id) {}

 private:
  void update(const match_metadata& match) override {
    video_head head = match.video();
    const dropped_segments dropped = settle(head);
    if (head.info().ended_ms() != 0 || !seal_if_due(match, std::move(head), dropped, id_)) {
      answer(accepted(200));
    }
  }

  std::uint64_t id_;
};

}  // namespace

submission upload_init(const publish_queue& at, std::string name, std::string path, std::string bytes) {
  const std::size_t size = bytes.size();
  return {std::make_shared<init_upload>(at.context(), std::move(name), std::move(path), std::move(bytes)),
          lane::video, size, encoder_timeout_ms};
}

submission upload_segment(const publish_queue& at, std::string name, std::string path,
                          std::optional<millis> delay_ms, std::string bytes,
                          std::optional<millis> captured_ms) {
  const std::size_t size = bytes.size();
  return {std::make_shared<segment_upload>(at.context(), std::move(name), std::move(path), delay_ms,
                                           std::move(bytes), captured_ms),
          lane::video, size, encoder_timeout_ms};
}

submission upload_playlist(const publish_queue& at, std::string name, std::string path,
                           media::hls_playlist playlist) {
  auto add = [path = std::move(path), playlist = std::move(playlist)](encoder_state& state,
                                                                      millis arrived_ms) {
    return encoder::add_playlist(state, path, playlist, arrived_ms);
  };
  return {std::make_shared<playlist_upload>(at.context(), std::move(name), std::move(add)), lane::video, 0,
          encoder_timeout_ms};
}

submission upload_manifest(const publish_queue& at, std::string name, std::string path,
                           std::vector<media::dash_representation> manifest) {
  auto add = [path = std::move(path), manifest = std::move(manifest)](encoder_state& state,
                                                                      millis arrived_ms) {
    return encoder::add_manifest(state, path, manifest, arrived_ms);
  };
  return {std::make_shared<playlist_upload>(at.context(), std::move(name), std::move(add)), lane::video, 0,
          encoder_timeout_ms};
}

submission correct_delay(const publish_queue& at, std::string name, millis delay_ms) {
  return {std::make_shared<delay_correction>(at.context(), std::move(name), delay_ms), lane::edits};
}

submission seal_staged(const publish_queue& at, std::string name, std::uint64_t staged_id) {
  return {std::make_shared<staged_sealing>(at.context(), std::move(name), staged_id), lane::staged};
}

void register_encoder_metrics() {
  std::ranges::for_each(drop_cause_names, drops);
}

}  // namespace touchline::origin
