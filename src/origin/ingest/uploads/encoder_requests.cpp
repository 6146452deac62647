#include "origin/ingest/uploads/encoder_requests.h"

#include "manifest/presentation.h"
#include "media/cenc/encrypted_input.h"
#include "media/codecs.h"
#include "media/init_format.h"
#include "media/late_start.h"
#include "media/multiplex.h"
#include "media/track_details.h"
#include "origin/encoder/anchor.h"
#include "origin/encoder/inits.h"
#include "origin/encoder/listings.h"
#include "origin/ingest/seals/video_checks.h"
#include "origin/ingest/uploads/encoder_request.h"
#include "util/json.h"

namespace touchline::origin {
namespace {

class init_upload final : public encoder_request {
 public:
  init_upload(const publishing_context& context, std::string name, init_label label, std::string bytes)
      : encoder_request(context, std::move(name), label.path),
        label_(std::move(label)),
        late_start_(media::take_late_start(bytes)),
        as_sent_(blob::of(bytes)),
        shared_start_ms_(media::take_shared_start_ms(bytes)),
        from_zero_(blob::of(std::move(bytes))) {}

 private:
  struct member {
    std::uint32_t id = 0;
    blob init;
  };

  static bool is_known(const video_head& head, const blob& init) {
    return std::ranges::count(head.encoders().inits(), init.hash, &encoder_init::hash) > 0;
  }

  /// An init that is sent again must keep its hash, and 0.6.0 stored it with its shared start.
  void choose_form(const video_head& head) {
    init_ = is_known(head, as_sent_) ? as_sent_ : from_zero_;
    members_.clear();
    if (std::vector tracks =
            label_.multiplex ? media::split_init(*init_.bytes) : std::vector<media::separate_init>();
        tracks.size() > 1) {
      for (media::separate_init& track : tracks) {
        members_.push_back({track.id_in_multiplex, blob::of(std::move(track.bytes))});
      }
    }
  }

  bool is_secure(const video_head& head) {
    std::vector<blob> inits(is_known(head, init_) ? 0 : 1, init_);
    std::ranges::transform(members_, std::back_inserter(inits), &member::init);
    return secure_all(inits);
  }

  void prepare(const match_metadata& match) override {
    choose_form(match.video());
    if (match.video().info().ended_ms() == 0 && !unfitness(match.video().info().choices())) {
      is_secure(match.video());
    }
  }

  std::optional<publish_result> add_to(head_draft& draft, const match_metadata& match) override {
    video_head& head = draft.head;
    choose_form(head);
    const bool known = is_known(head, init_);
    if (head.info().ended_ms() != 0) {
      answer(known ? accepted(200) : match_has_ended(match));
    } else if (const auto unfit = unfitness(head.info().choices())) {
      return refuse_track(draft, *unfit);
    } else if ((known || !is_encrypted() || may_protect()) && is_secure(head)) {
      const encoder_init init = describe(head.info().choices());
      encoder::add_init(*head.mutable_encoders(), init);
      if (init.kind() == model::data_track ||
          (!members_.empty() && init.members_size() < init.track_ids_size())) {
        encoder::add_left_out(*head.mutable_encoders(), {"tracks that are neither video nor sound"});
      }
      if (next_number(head) == 0 && encoder::can_lead(head.encoders(), init)) {
        put_in_force(head, init);  // for viewers who join before the first segment
      }
      settle(draft);
      return accepted(known ? 200 : 201);
    }
    return std::nullopt;
  }

  [[nodiscard]] bool is_encrypted() const { return !media::cenc::schemes_of(*init_.bytes).empty(); }

  [[nodiscard]] std::optional<std::string> unfitness(const model::catalogue& choices) const {
    if (!members_.empty() && is_encrypted()) {
      return "The tracks of encrypted video cannot be taken apart. Send each in files of its own.";
    }
    if (std::ssize(members_) > encoder::max_tracks) {
      return "This initialisation segment has more than 16 tracks. Send fewer.";
    }
    for (const member& each : members_.empty() ? std::vector{member{.init = init_}} : members_) {
      const auto info = media::read_init(*each.init.bytes);
      if (!info || !media::read_init(*init_.bytes)) {
        return "This initialisation segment describes no track. Give ffmpeg -hls_segment_type fmp4.";
      }
      if (auto unfit =
              check_init(choices, *each.init.bytes, !without_bands(choices, *each.init.bytes).empty())) {
        return unfit;
      }
    }
    return std::nullopt;
  }

  /// Pictures have the size at which viewers get them.
  [[nodiscard]] encoder_init describe(const model::catalogue& choices) const {
    const auto as_served = [&choices](const blob& init) {
      encoder_init described = encoder::describe_init(
          init.hash,
          media::read_init(*manifest::served_init(choices, init.bytes)).value_or(media::init_info{}));
      *described.mutable_details() = media::track_details(*init.bytes);
      described.mutable_details()->set_without_bands(without_bands(choices, *init.bytes));
      return described;
    };
    encoder_init init =
        members_.empty()
            ? as_served(init_)
            : encoder::describe_init(init_.hash, media::read_init(*init_.bytes).value_or(media::init_info{}));
    init.set_path(label_.path);
    init.set_format(media::read_format(*init_.bytes).digest);
    const std::vector<std::string> key_tags = media::cenc::key_tags_of(*init_.bytes);
    init.mutable_key_tags()->Assign(key_tags.begin(), key_tags.end());
    init.set_late_start(late_start_);
    init.set_shared_start_ms(init_.hash == as_sent_.hash ? 0 : shared_start_ms_);
    init.set_aac_channels(init.track_ids_size() == 1 ? media::aac_channels(*init_.bytes, init.timescale())
                                                     : 0);
    init.set_arrived_ms(arrived_ms());
    auto language = label_.languages.begin();
    for (const member& each : members_) {
      encoder_init& track = *init.add_members() = as_served(each.init);
      track.set_track_id(each.id);
      track.clear_track_ids();
      if (model::is_audio(track) && language != label_.languages.end()) {
        track.set_language(language->empty() ? track.language() : *language);
        ++language;
      }
    }
    return init;
  }

  init_label label_;
  std::uint64_t late_start_;
  blob as_sent_;
  millis shared_start_ms_;
  blob from_zero_;
  blob init_;                    // one of those two
  std::vector<member> members_;  // of a multiplex
};

/// Its end does not end the match: a stopped encoder writes one too, and may be started again.
class playlist_upload final : public encoder_request {
 public:
  /// False if it says nothing new.
  using addition = std::function<bool(encoder_state&, millis arrived_ms)>;

  playlist_upload(const publishing_context& context, std::string name, std::string_view path, addition add)
      : encoder_request(context, std::move(name), path), add_(std::move(add)) {}

 private:
  void update(const match_metadata& match) override {
    encoder_state state = match.video().encoders();
    if (match.video().info().ended_ms() == 0 && add_(state, arrived_ms())) {
      write_together(match);
    } else {
      answer(accepted(200));
    }
  }

  std::optional<publish_result> add_to(head_draft& draft, const match_metadata& /*match*/) override {
    if (add_(*draft.head.mutable_encoders(), arrived_ms())) {
      settle(draft);
    }
    return accepted(200);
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
    const publish_result done{200, util::dump({{"match", match_name()}, {"delay_ms", delay_ms_}})};
    const bool changes = !head.encoders().has_delay_ms() || head.encoders().delay_ms() != delay_ms_;
    if (head.info().ended_ms() != 0) {
      answer(match_has_ended(match));
    } else if (!refuse_if_late(match, subject::delay) &&
               take_order(head, {subject::delay}, changes ? std::nullopt : std::optional(done))) {
      sign_edit(head, subject::delay);
      encoder::correct_delay(*head.mutable_encoders(), delay_ms_);
      save(match, {head}, done);
    }
  }

  millis delay_ms_;
};

class staged_sealing final : public encoder_request {
 public:
  staged_sealing(const publishing_context& context, const model::match_info& match, std::uint64_t id)
      : encoder_request(context, match), id_(id) {}

 private:
  void update(const match_metadata& match) override {
    head_draft draft{match.video()};
    settle(draft);
    if (match.video().info().ended_ms() != 0 || !seal_if_due(match, std::move(draft), id_)) {
      answer(accepted(200));
    }
  }

  std::uint64_t id_;
};

}  // namespace

submission upload_init(const publish_queue& at, std::string name, init_label label, std::string bytes) {
  const std::size_t size = bytes.size();
  return {std::make_shared<init_upload>(at.context(), std::move(name), std::move(label), std::move(bytes)),
          lane::video, size, encoder_timeout_ms};
}

submission upload_playlist(const publish_queue& at, std::string name, const std::string& path,
                           media::hls_playlist playlist) {
  auto add = [path, playlist = std::move(playlist)](encoder_state& state, millis arrived_ms) {
    return encoder::add_playlist(state, path, playlist, arrived_ms);
  };
  return {std::make_shared<playlist_upload>(at.context(), std::move(name), path, std::move(add)), lane::video,
          0, encoder_timeout_ms};
}

submission upload_manifest(const publish_queue& at, std::string name, const std::string& path,
                           std::vector<media::dash_representation> manifest) {
  auto add = [path, manifest = std::move(manifest)](encoder_state& state, millis arrived_ms) {
    return encoder::add_manifest(state, path, manifest, arrived_ms);
  };
  return {std::make_shared<playlist_upload>(at.context(), std::move(name), path, std::move(add)), lane::video,
          0, encoder_timeout_ms};
}

submission correct_delay(const publish_queue& at, std::string name, millis delay_ms) {
  return {std::make_shared<delay_correction>(at.context(), std::move(name), delay_ms), lane::edits};
}

submission seal_staged(const publish_queue& at, const model::match_info& match, std::uint64_t staged_id) {
  return {std::make_shared<staged_sealing>(at.context(), match, staged_id), lane::staged};
}

}  // namespace touchline::origin
