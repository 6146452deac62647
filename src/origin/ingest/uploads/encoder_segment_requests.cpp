// An encoder's media segments, and the parts of one.
#include "media/parts.h"
#include "origin/encoder/identity.h"
#include "origin/encoder/inits.h"
#include "origin/encoder/ladder.h"
#include "origin/encoder/listings.h"
#include "origin/encoder/part_files.h"
#include "origin/encoder/parts.h"
#include "origin/encoder/runs.h"
#include "origin/encoder/twins.h"
#include "origin/ingest/seals/uploaded_bases.h"
#include "origin/ingest/seals/video_checks.h"
#include "origin/ingest/uploads/encoder_request.h"
#include "origin/ingest/uploads/encoder_requests.h"
#include "pixels/verification.h"
#include "util/bytes.h"

namespace touchline::origin {
namespace {

using encoder::drop_cause;

/// One that came by PUT /init serves an encoder too, if that has no id.
void adopt_init_in_force(video_head& head, const staged_segment& segment) {
  const init_record& in_force = head.init();
  const auto has_it = [&in_force](const encoder_init& init) {
    return init.hash() == in_force.hash() ||
           std::ranges::count(init.members(), in_force.hash(), &encoder_init::hash) > 0;
  };
  if (in_force.timescale() == 0 || std::ranges::any_of(head.encoders().inits(), has_it)) {
    return;
  }
  const media::init_info info{.track_id = in_force.track_id(),
                              .timescale = in_force.timescale(),
                              .default_sample_duration = in_force.default_sample_duration(),
                              .kind = std::ranges::any_of(segment.tracks(), &encoder_track::has_delta_frames)
                                          ? model::video_track
                                          : model::audio_track};
  encoder::add_init(*head.mutable_encoders(), encoder::describe_init(in_force.hash(), info));
}

/// Sound has no other frames, so this is so of the pictures.
bool starts_with_key_frames(std::string_view part) {
  return std::ranges::all_of(media::read_fragments(part).tracks,
                             &media::track_samples::starts_with_key_frame);
}

/// A segment does not say what its codec is, so only then can its slices be judged without its init.
bool has_only_h264_bases(const encoder_state& state) {
  const auto is_usual = [](const encoder_init& init) {
    return !model::is_video(init) ||
           (init.details().without_bands().empty() && init.codecs().find("avc") != std::string::npos);
  };
  return std::ranges::all_of(state.inits(), [&](const encoder_init& init) {
    return init.members().empty() ? is_usual(init) : std::ranges::all_of(init.members(), is_usual);
  });
}

/// Brings a segment, or as much of one as has come.
class media_upload : public encoder_request {
 public:
  media_upload(const publishing_context& context, std::string name, const segment_label& label,
               uploaded_bases bases, arrived_parts arrived)
      : encoder_request(context, std::move(name), label.path),
        bases_(std::move(bases)),
        arrived_(std::move(arrived)),
        left_out_(label.left_out),
        init_path_(label.init_name.empty() ? ""
                                           : std::string(encoder::folder_of(label.path)) + label.init_name),
        segment_(encoder::describe_segment(base_.hash, *base_.bytes)) {
    segment_.set_size(static_cast<std::uint32_t>(usual_size(*base_.bytes)));
    *segment_.mutable_further_bases() = bases_.further;
    segment_.set_id(signature());
    segment_.set_path(label.path);
    segment_.set_target_duration_s(label.target_duration_s);
    segment_.set_source_frame(label.source_frame.empty() ? 0 : util::stable_hash(label.source_frame));
    segment_.set_whole_playlists(label.whole_playlists);
    segment_.set_origin(context.view.self());
    if (label.delay_ms) {
      segment_.set_delay_ms(*label.delay_ms);
    }
    if (label.captured_ms) {
      segment_.set_captured_ms(*label.captured_ms);
    }
    if (label.captured_ms && label.received_ms) {
      segment_.set_received_ms(*label.received_ms);
    }
    segment_.set_delay_unknown(label.delay_unknown);
    segment_.set_age_ms(label.age_ms);
    segment_.set_in_order(label.in_order);
    if (label.in_order) {
      segment_.set_init_path(init_path_);
    }
    if (const auto parts = media::split_parts(*base_.bytes, arrived_.planned); !parts.empty()) {
      segment_.set_planned_parts(arrived_.planned);
      segment_.set_first_part_hash(util::sha256(parts.front()));
      segment_.set_parts_stand_alone(std::ranges::all_of(parts, starts_with_key_frames));
    }
  }

 protected:
  [[nodiscard]] const blob& base() const { return base_; }
  [[nodiscard]] const uploaded_bases& bases() const { return bases_; }
  [[nodiscard]] const arrived_parts& arrived() const { return arrived_; }
  [[nodiscard]] const staged_segment& segment() const { return segment_; }

  /// The upload from the open segment's first part on. That is a later one than its own first, if it is a
  /// twin's that took over in mid-segment.
  [[nodiscard]] std::pair<blob, arrived_parts> from_open_segment(const match_metadata& match) const {
    const model::seal& open = match.video().open();
    if (open.parts().empty() || open.parts(0).hash() == segment_.first_part_hash()) {
      return {base_, arrived_};
    }
    const std::vector<std::string_view> parts = media::split_parts(*base_.bytes, arrived_.planned);
    const auto first = std::ranges::find_if(parts, [&open](std::string_view part) {
      return part.size() == open.parts(0).size() && util::sha256(part) == open.parts(0).hash();
    });
    if (first == parts.end()) {
      return {base_, arrived_};
    }
    const std::ptrdiff_t shown = std::min(first - parts.begin(), std::ssize(arrived_.parts));
    return {blob::of(base_.bytes->substr(static_cast<std::size_t>(first->data() - base_.bytes->data()))),
            {open.planned_parts(), {arrived_.parts.begin() + shown, arrived_.parts.end()}}};
  }

  /// As after a restore from a backup. No other encoder's init must be guessed for it then.
  [[nodiscard]] bool lacks_named_init(const encoder_state& state) const {
    return !init_path_.empty() && std::ranges::count(state.inits(), init_path_, &encoder_init::path) == 0;
  }

  /// An id has been checked already. Without that or a capture time, nothing can tell.
  bool is_for_this_match(const video_head& head) {
    return !encoder::encoder_of(segment_.path()).empty() || !segment_.has_captured_ms() ||
           follows_namesake(head, segment_.captured_ms());
  }

  /// For an upload that is not to be staged first. `expected_ms` is the length that an unfinished one will
  /// have.
  [[nodiscard]] bool awaits_better_copy(const encoder_state& state,
                                        std::optional<millis> expected_ms = std::nullopt) const {
    const encoder_run* run = encoder::run_with(state, segment_);
    auto span = run == nullptr ? std::nullopt : encoder::span_of(segment_, run->init());
    if (!span) {  // A twin that has made the same bytes so far can go on with the live one's segment.
      const encoder_run* live = encoder::find_run(state, state.open_run());
      return live != nullptr && !encoder::has_stopped(*live, cluster_time_ms()) &&
             (segment_.has_filler() || segment_.muted_tracks() > live->newest().muted_tracks());
    }
    span->set_end_ms(span->start_ms() + expected_ms.value_or(encoder::duration_ms(*span)));
    return encoder::awaits_better_copy(state, *run, {&segment_, *span}, cluster_time_ms());
  }

  /// Null if it is dropped at once.
  const staged_segment* stage(head_draft& draft, bool unfinished = false) {
    video_head& head = draft.head;
    adopt_init_in_force(head, segment_);
    encoder::add_left_out(*head.mutable_encoders(), left_out_);
    segment_.set_arrived_ms(arrived_ms());
    segment_.set_unfinished(unfinished);
    segment_.set_staged_ms(cluster_time_ms());
    *head.mutable_encoders()->add_staged() = segment_;
    settle(draft);
    return encoder::find_in(head.encoders().staged(),
                            [this](const staged_segment& each) { return each.id() == signature(); });
  }

  /// Both are slow, so they are begun together.
  bool fits_and_is_secure(const match_metadata& match, encoder_state& state) {
    const bool fits = fits_its_run(match, state);
    return !answered() && secure_all(bases_.blobs) && fits;
  }

  virtual void on_unfit(const publish_result& refusal) { answer(refusal); }

  /// Its encoder can only be told now. A segment whose init is not known yet is verified when it is due,
  /// and so are sound, whose picture may be yet to come, and a twin's copy, which is seldom used.
  bool fits_its_run(const match_metadata& match, encoder_state& state) {
    const auto own = std::ranges::find(*state.mutable_staged(), signature(), &staged_segment::id);
    const encoder_run* run = encoder::find_run(state, own->run());
    if (run == nullptr || run->init_guessed() || run->init().hash().empty() ||
        !model::is_video(run->init()) || encoder::shown_until_ms(state, *run) ||
        (!run->has_sealed() && run->spans_size() == 1 && encoder::shares_folder(state, own->path()))) {
      return true;
    }
    own->set_verified_init(run->init().hash());
    return takes_bands(match, {run->init().hash(), encoder::is_multiplex(*run), base_, arrived_.verifier},
                       [this](const publish_result& unfit) { on_unfit(unfit); });
  }

 private:
  uploaded_bases bases_;
  blob base_ = bases_.usual();
  arrived_parts arrived_;
  std::set<std::string> left_out_;
  std::string init_path_;
  staged_segment segment_;
};

class segment_upload final : public media_upload {
 public:
  using media_upload::media_upload;

 private:
  /// An id says which match it is for, and the write checks the rest. After an election, each of a ladder's
  /// tracks would otherwise wait for a read of its own.
  [[nodiscard]] freshness needs() const override {
    return encoder::encoder_of(segment().path()).empty() ? freshness::current : freshness::any;
  }

  void update(const match_metadata& match) override {
    if (segment().planned_parts() != 0 && !match.has_all_seals()) {
      return;  // only the seals can tell a repeat from the rest of a segment that closed short
    }
    if (is_refused(match)) {
      return;
    }
    const encoder_state& stored = match.video().encoders();
    if (lacks_named_init(stored)) {
      answer_if_fresh({412, "The init that Touchline-Init names is not here. Send it, and go on."});
    } else if (stored.open_run() == 0 || !closes_open(match)) {
      write_together(match);
    }
  }

  /// For a cause that no upload ahead of it can mend.
  bool is_refused(const match_metadata& match) {
    const encoder_state& stored = match.video().encoders();
    if (segment().tracks().empty()) {
      answer({422, "This fMP4 segment is damaged, or lacks a tfdt box. Give ffmpeg -hls_segment_type fmp4."});
    } else if (match.video().info().ended_ms() != 0) {
      answer(encoder::run_with(stored, segment()) != nullptr && parts_kept(match) == 0
                 ? accepted(200)
                 : match_has_ended(match));
    } else if (const auto unfit = match.video().info().choices().pixels() && has_only_h264_bases(stored)
                                      ? pixels::check_slices(*base().bytes)
                                      : std::nullopt) {
      answer({422, *unfit});
    } else if (const auto& refusal = bases().refusal) {
      answer({422, *refusal});
    } else if (segment().first_sequence() > 1 && encoder::is_known_part(stored, segment())) {
      answer_if_fresh(refusal_for(drop_cause::part));  // which spares a write for each
    } else {
      return false;
    }
    return true;
  }

  /// A ladder's tracks come together, and are verified and stored together.
  void prepare(const match_metadata& match) override {
    if (segment().planned_parts() != 0 || segment().tracks().empty() ||
        second_copy_of(match.video().encoders()) != nullptr) {
      return;
    }
    if (lacks_named_init(match.video().encoders())) {  // which may be ahead of it
      secure_all(bases().blobs);
      return;
    }
    head_draft draft{match.video()};
    const staged_segment* own = stage(draft);
    encoder_state& state = *draft.head.mutable_encoders();
    if (const encoder_run* run = own == nullptr ? nullptr : encoder::find_run(state, own->run());
        run != nullptr &&
        (own->in_order() || (run->has_sealed() && encoder::in_active_ladder(state, *run)))) {
      fits_and_is_secure(match, state);
    } else if (own != nullptr) {  // its init may be ahead of it
      secure_all(bases().blobs);
    }
  }

  std::optional<publish_result> add_to(head_draft& draft, const match_metadata& match) override {
    if (unfit_) {
      return refuse_track(draft, *unfit_);
    }
    if (const encoder_run* original = second_copy_of(match.video().encoders())) {
      answer(outcome_of_repeat(match, *original));
      return std::nullopt;
    }
    const encoder_state& state = *draft.head.mutable_encoders();
    if (!is_for_this_match(match.video()) ||
        (state.staged_size() >= encoder::max_staged_segments && !has_room_once_settled(draft))) {
      return std::nullopt;
    }
    const auto unstaged = checks_video(match.video().info().choices()) ? std::optional(draft) : std::nullopt;
    const staged_segment* own = stage(draft);
    if (own == nullptr) {
      return outcome_of_drop(match, draft);
    }
    if (encoder::crowds_staging(state, *own)) {
      step_aside();
    } else if (fits_and_is_secure(match, *draft.head.mutable_encoders())) {
      return outcome_of_staging(match, state);
    } else if (unfit_) {
      return refuse_track(draft = unstaged.value(), *unfit_);
    }
    return std::nullopt;
  }

  /// Nothing if it has been answered, since no write is needed.
  std::optional<publish_result> outcome_of_drop(const match_metadata& match, const head_draft& draft) {
    const auto& dropped = *std::ranges::find(draft.dropped, signature(), &encoder::dropped_segment::id);
    const encoder_state& stored = match.video().encoders();
    const encoder_run* joined = encoder::run_with(draft.head.encoders(), segment());
    const encoder_run* run = joined == nullptr ? nullptr : encoder::find_run(stored, joined->id());
    if (dropped.cause != drop_cause::standby || run == nullptr ||
        !encoder::needs_no_record(stored, *run, segment(), cluster_time_ms())) {
      return refusal_for(dropped.cause);
    }
    report({dropped});
    answer(refusal_for(dropped.cause));
    return std::nullopt;
  }

  bool may_share_write(const match_metadata& match) override {
    const encoder_state& stored = match.video().encoders();
    return segment().planned_parts() == 0 && !lacks_named_init(stored) && !continues_open(match, base()) &&
           !is_refused(match);
  }

  static bool continues_open(const match_metadata& match, const blob& upload) {
    const auto& open = match.video().open().parts();
    return !open.empty() &&
           util::sha256(std::string_view(*upload.bytes).substr(0, open[0].size())) == open[0].hash();
  }

  bool closes_open(const match_metadata& match) {
    const auto [bytes, parts] = from_open_segment(match);
    if (awaits_better_copy(match.video().encoders()) && continues_open(match, bytes)) {
      step_aside();
      return true;
    }
    return close_open(match, bytes, parts);
  }

  /// A segment may go to two origins at once, and the slower needs no write to know it for a repeat, unless
  /// its encoder may have started again with the same bytes.
  [[nodiscard]] const encoder_run* second_copy_of(const encoder_state& state) const {
    const encoder_run* run = segment().in_order() || segment().first_sequence() > 1
                                 ? encoder::run_with(state, segment())
                                 : nullptr;
    return run != nullptr && (segment().in_order() ||
                              (segment().planned_parts() != 0 && run->id() == state.active_run() &&
                               run->newest().path() == segment().path()))
               ? run
               : nullptr;
  }

  /// 0 unless it has been sealed without its last parts.
  [[nodiscard]] int parts_kept(const match_metadata& match) const {
    for (segment_number number = match.video().next();
         segment().planned_parts() != 0 && number > match.video().first(); --number) {
      const auto stored = match.seal(number - 1);
      if (stored && !stored->sealed().parts().empty() &&
          stored->sealed().parts(0).hash() == segment().first_part_hash()) {
        return stored->sealed().base_hash() == base().hash ? 0 : stored->sealed().parts_size();
      }
    }
    return 0;
  }

  [[nodiscard]] bool has_room_once_settled(head_draft draft) const {
    settle(draft);
    return draft.head.encoders().staged_size() < encoder::max_staged_segments;
  }

  [[nodiscard]] publish_result outcome_of_staging(const match_metadata& match,
                                                  const encoder_state& state) const {
    const auto own = std::ranges::find(state.staged(), signature(), &staged_segment::id);
    if (encoder::stands_by(state, *own)) {
      return refusal_for(drop_cause::standby);
    }
    const encoder_run* original = own->duplicate() ? encoder::run_with(state, segment()) : nullptr;
    return original == nullptr ? publish_result{201, R"({"staged":true})"}
                               : outcome_of_repeat(match, *original);
  }

  [[nodiscard]] publish_result outcome_of_repeat(const match_metadata& match,
                                                 const encoder_run& original) const {
    if (const int kept = parts_kept(match); kept > 0) {
      return {
          409,
          "This segment closed short, as the rest of its parts did not come in time. Go on with the next.",
          std::nullopt, kept};
    }
    const auto span = encoder::span_of(segment(), original.init());
    const bool was_live = original.has_sealed() && span && span->start_ms() <= original.sealed().start_ms();
    return original.standby() && !was_live ? refusal_for(drop_cause::standby) : accepted(200);
  }

  void on_unfit(const publish_result& refusal) override { unfit_ = refusal.text; }

  std::optional<std::string> unfit_;
};

/// Its base is all the parts so far. If they cannot be sealed they are passed over, and come again with the
/// next.
class part_upload final : public media_upload {
 public:
  using media_upload::media_upload;

 private:
  void update(const match_metadata& match) override {
    const millis newest_part_ms =
        describe_part(match.video(), *arrived().parts.back().bytes, 0, arrived().planned).duration_ms();
    if (awaits_better_part(match.video().encoders(), newest_part_ms) ||
        (!extend_open(match, from_open_segment(match).second) && !open(match, newest_part_ms))) {
      answer(accepted(200));
    }
  }

  /// A part's length is rounded to a millisecond.
  [[nodiscard]] bool awaits_better_part(const encoder_state& state, millis newest_part_ms) const {
    return awaits_better_copy(state, (newest_part_ms + 1) * arrived().planned);
  }

  bool open(const match_metadata& match, millis newest_part_ms) {
    if (match.video().info().ended_ms() != 0 || lacks_named_init(match.video().encoders())) {
      return false;
    }
    if (!is_for_this_match(match.video())) {
      return true;
    }
    head_draft draft{match.video()};
    video_head& head = draft.head;
    stage(draft, true);
    return !awaits_better_part(head.encoders(), newest_part_ms) &&
           encoder::may_open(*head.mutable_encoders(), signature(),
                             {head.open().parts().begin(), head.open().parts().end()}, newest_part_ms) &&
           (!fits_and_is_secure(match, *head.mutable_encoders()) ||
            seal_if_due(match, draft, signature(), &base()));
  }
};

}  // namespace

submission upload_segment(const publish_queue& at, std::string name, const segment_label& label,
                          std::string bytes, arrived_parts arrived) {
  const std::size_t size = bytes.size();
  uploaded_bases bases = uploaded_bases::of(std::move(bytes), arrived.planned);
  return {std::make_shared<segment_upload>(at.context(), std::move(name), label, std::move(bases),
                                           std::move(arrived)),
          lane::video, size, encoder_timeout_ms};
}

submission upload_part(const publish_queue& at, std::string name, const segment_label& label,
                       arrived_parts arrived) {
  const std::size_t size = arrived.parts.back().bytes->size();
  uploaded_bases so_far = uploaded_bases::in_parts(arrived.joined());
  return {std::make_shared<part_upload>(at.context(), std::move(name), label, std::move(so_far),
                                        std::move(arrived)),
          lane::video, size, encoder_timeout_ms};
}

}  // namespace touchline::origin
