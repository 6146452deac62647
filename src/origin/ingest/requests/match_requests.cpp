// The requests that change a match's video head without sealing anything.
#include <fmt/format.h>

#include "media/cenc/encrypted_input.h"
#include "media/fmp4.h"
#include "origin/encoder/identity.h"
#include "origin/ingest/requests/requests.h"
#include "origin/ingest/seals/closing.h"
#include "origin/ingest/seals/seal_draft.h"
#include "origin/ingest/seals/video_checks.h"
#include "origin/keys/key_supplier.h"
#include "overlay/input/catalogue.h"
#include "overlay/match/match_tracker.h"
#include "sessions/model/member_layout.h"
#include "util/json.h"

namespace touchline::origin {
namespace {

/// How long the end waits for an encoder's staged segments to be sealed, and for stored events to be read.
constexpr millis max_drain_ms = 8000;
constexpr millis max_key_service_ms = 3000;

std::string describe(const std::string& name) {
  return util::dump({{"match", name}});
}

class creation final : public operation {
 public:
  creation(const publish_queue& at, std::string name, model::catalogue choices)
      : operation(at.context(), std::move(name)), choices_(std::move(choices)) {}

 private:
  void step(const match_metadata& match) override {
    if (overlay::same_catalogue(match.video().info().choices(), choices_)) {
      answer({match.video().created_by() == signature() ? 201 : 200, describe(match_name())});
    } else {
      answer({409,
              "The match exists with another catalogue, which cannot change. Use another name, or PUT its "
              "/players, /theme or /sponsors."});
    }
  }

  /// That the match exists is all that the answer says, and it may just have been deleted.
  [[nodiscard]] freshness needs() const override { return freshness::since_request; }

  /// Ids are taken in order, and all below the free one have other names or are deleted: so names are unique.
  void step_without_match() override {
    const match_metadata* deleted = context().feed.last_named(match_name());
    if (deleted != nullptr && !follows_deletion(deleted->video())) {
      return;
    }
    if (context().view.map().shards_size() == 0) {
      return;  // members' records are placed by that count for ever
    }
    if (choices_.has_protection() && (!may_protect() || !has_first_key())) {
      return;
    }
    if (const bool late = context().feed.is_overloaded(); late || !context().admission.has_room()) {
      answer_if_fresh(
          {.status = 503,
           .text = fmt::format("The origins are {} with the matches that are live, so no more is created. "
                               "End some, or give the origins more cores, and repeat it.",
                               late ? "not keeping up" : "fully busy"),
           .retry_after_ms = overload_lasts_ms});
      return;
    }
    const std::optional<match_id> free = context().feed.free_id();
    if (!free) {
      return;
    }
    const match_id id = *free;
    video_head head;
    head.set_format(stored_format);
    head.set_created_by(signature());
    head.set_created_ms(cluster_time_ms());
    if (deleted != nullptr) {
      const millis until_ms = deleted->video().name_used_until_ms();  // a lost match has none
      head.set_reuses_name(true);
      head.set_name_used_until_ms(until_ms != 0 ? until_ms : cluster_time_ms());
    }
    head.mutable_info()->set_id(id);
    head.mutable_info()->set_name(match_name());
    const auto layout = sessions::member_layout::for_new_match(context().view.map().shards_size());
    head.mutable_info()->set_shard_count(layout.shard_count);
    head.mutable_info()->set_member_shards(layout.member_shards);
    if (choices_.rewind_s() != 0) {
      head.set_archive_folder(signature());
    }
    *head.mutable_info()->mutable_choices() = choices_;
    if (first_key_) {
      *head.mutable_keys()->mutable_current() = *first_key_;
    }
    const std::string key = key_of(record::video_head, id);
    commit(id, {.conditions = {{key, 0}}, .puts = {{key, head.SerializeAsString()}}},
           {201, describe(match_name())});
  }

  /// The key service is needed now, so that video never has to wait for it.
  bool has_first_key() {
    if (first_key_ || choices_.protection().cpix_url().empty()) {
      return true;
    }
    if (!key_failure_.empty()) {  // the match may exist after all
      answer_if_fresh(
          {502,
           key_failure_ + " The match is not created. Check cpix_url, and [key_service] in the settings."});
      return false;
    }
    model::match_info match;
    match.set_name(match_name());
    *match.mutable_choices() = choices_;
    context().services.content_keys->fetch(match, 0, then([this](fetched_key fetched) {
                                             first_key_ = std::move(fetched.key);
                                             key_failure_ = std::move(fetched.failure);
                                           }));
    return false;
  }

  model::catalogue choices_;
  std::optional<model::content_key> first_key_;
  std::string key_failure_;
};

class lookup final : public operation {
 public:
  lookup(const publishing_context& context, std::string name, freshness needed)
      : operation(context, std::move(name)), needed_(needed) {}

 private:
  /// Reading one match again does not date the whole copy. The next poll does.
  void step(const match_metadata& /*match*/) override {
    if (needed_ != freshness::dated || context().feed.age_ms() <= max_dated_age_ms) {
      answer({200, describe(match_name())});
    }
  }
  [[nodiscard]] freshness needs() const override { return needed_; }

  freshness needed_;
};

class encoder_addition final : public operation {
 public:
  encoder_addition(const publishing_context& context, std::string name, std::string encoder_name)
      : operation(context, std::move(name)), encoder_name_(std::move(encoder_name)) {}

 private:
  void step(const match_metadata& match) override {
    if (match.video().info().ended_ms() != 0) {
      answer({409, "The match has ended. Publish to a new match."});
      return;
    }
    const std::string id = encoder::new_id(match.video(), encoder_name_);
    answer({201, util::dump({{"encoder", id}, {"path", "/v1/matches/" + match_name() + "/hls/" + id}})});
  }

  /// An id for a match that has just been deleted would be of no use.
  [[nodiscard]] freshness needs() const override { return freshness::since_request; }

  std::string encoder_name_;
};

class ending final : public closing {
 public:
  using closing::closing;

 private:
  void step(const match_metadata& match) override {
    video_head head = match.video();
    const publish_result ended{200, util::dump({{"match", match_name()}, {"segments", head.next()}})};
    if (head.info().ended_ms() != 0) {
      answer(ended);
      return;
    }
    if (!follows_writes(head, {}, std::nullopt)) {
      return;
    }
    if (head.has_open()) {
      close_short(match);
      return;
    }
    if (encoder::has_segments_to_seal(head.encoders()) && age_ms() < max_drain_ms) {
      return;
    }
    if (match.loaded_through() < match.stored_through() && age_ms() < max_drain_ms) {
      return;
    }
    head.mutable_encoders()->clear_staged();
    head.mutable_info()->set_ended_ms(cluster_time_ms());
    head.mutable_info()->set_segment_count(head.next());
    // A goal in the last moments is in no segment, and still counts.
    const millis end_ms =
        std::max(cluster_time_ms(), head.previous().time_ms() + head.previous().duration_ms());
    compute(context().video_worker,
            event_applier::for_result(match, context().checkpoints.nearest(match, prefix_for(match, end_ms)),
                                      end_ms),
            then([this, &match, head, ended, from = match.video_at()](const event_applier::result& applied) {
              video_head with_result = head;
              if (const auto whole = overlay::match_tracker::restore(applied.snapshot);
                  whole && head.next() > 0) {
                with_result.mutable_info()->set_result(whole->result());
              }
              if (match.video_at() == from) {
                commit(match.id(), replace_head(match, with_result), ended);
              }
            }));
  }

  /// Another origin may just have confirmed a goal.
  [[nodiscard]] freshness needs() const override { return freshness::since_request; }
};

class retirement final : public operation {
 public:
  using operation::operation;

 private:
  void step(const match_metadata& match) override {
    if (is_retired(match.video())) {
      answer({});
    } else {
      commit(match.id(), retire(match, match.video()), {});
    }
  }
};

class init_change final : public closing {
 public:
  init_change(const publishing_context& context, std::string name, std::string bytes,
              std::optional<std::uint64_t> for_segment)
      : closing(context, std::move(name)), init_(blob::of(std::move(bytes))), for_segment_(for_segment) {}

 private:
  void step(const match_metadata& match) override {
    video_head head = match.video();
    const segment_number next = next_number(head);
    const bool is_first = head.init().hash().empty() && next == 0;
    const bool in_force = head.init().hash() == init_.hash;
    const publish_result done{tried_ ? 201 : 200, describe(match_name())};
    if (has_signed(head, subject::init)) {
      answer(done);
    } else if (in_force && (head.info().ended_ms() != 0 || for_segment_.value_or(next) != next)) {
      answer_if_fresh(done);
    } else if (in_force) {
      if (!refuse_if_late(match, subject::init) && take_turn(head, done)) {
        commit(match.id(), replace_head(match, head), done);
      }
    } else if (head.info().ended_ms() != 0) {
      answer({409, "The match has ended. Publish to a new match."});
    } else if (const auto refusal = check_init(head.info().choices(), *init_.bytes)) {
      answer({422, *refusal});
    } else if (for_segment_.value_or(next) != next) {
      answer_if_fresh({409, "Touchline-Segment is not the next segment, so this init was not taken.", next});
    } else if ((!is_first && refuse_if_late(match, subject::init)) || !take_turn(head, std::nullopt)) {
      return;
    } else if (head.has_open()) {
      close_short(match);
    } else if ((media::cenc::schemes_of(*init_.bytes).empty() || may_protect()) && secure(init_)) {
      tried_ = true;
      set_init(head, init_.hash, media::read_init(*init_.bytes).value_or(media::init_info{}));
      const std::vector<std::string> key_tags = media::cenc::key_tags_of(*init_.bytes);
      head.mutable_init()->mutable_key_tags()->Assign(key_tags.begin(), key_tags.end());
      commit(match.id(), replace_head(match, head), {201, describe(match_name())});
    }
  }

  /// A segment's number orders its init after those of earlier segments, but not after another of its own, or
  /// after the deletion of a match of the same name.
  bool take_turn(video_head& head, const std::optional<publish_result>& if_unchanged) {
    const segment_number next = next_number(head);
    if (!head.init().hash().empty()) {  // an encoder's, or an earlier release's, has no version
      head.mutable_edit_versions()->insert({subject::init, first_version(head)});
    }
    if ((!for_segment_ || head.init_put_for() == next || head.reuses_name()) &&
        !follows_writes(head, {subject::init}, if_unchanged)) {
      return false;
    }
    raise_version(head, {subject::init});
    head.set_init_put_for(next);
    sign_edit(head, subject::init);
    return true;
  }

  blob init_;
  std::optional<std::uint64_t> for_segment_;
  bool tried_ = false;
};

}  // namespace

submission create_match(const publish_queue& at, std::string name, model::catalogue choices) {
  const bool needs_service = !choices.protection().cpix_url().empty();
  submission job{std::make_shared<creation>(at, std::move(name), std::move(choices))};
  job.timeout_ms += needs_service ? max_key_service_ms : 0;
  return job;
}

submission look_up_match(const publish_queue& at, std::string name, freshness needed) {
  return {std::make_shared<lookup>(at.context(), std::move(name), needed), lane::lookup};
}

submission add_encoder(const publish_queue& at, std::string name, std::string encoder_name) {
  return {std::make_shared<encoder_addition>(at.context(), std::move(name), std::move(encoder_name)),
          lane::lookup};
}

submission end_match(const publish_queue& at, std::string name) {
  submission job{std::make_shared<ending>(at.context(), std::move(name))};
  job.timeout_ms += max_drain_ms;
  return job;
}

submission retire_match(const publish_queue& at, const model::match_info& match) {
  return {std::make_shared<retirement>(at.context(), match)};
}

submission put_init(const publish_queue& at, std::string name, std::string bytes,
                    std::optional<std::uint64_t> for_segment) {
  const std::size_t size = bytes.size();
  return {std::make_shared<init_change>(at.context(), std::move(name), std::move(bytes), for_segment),
          lane::video, size};
}

}  // namespace touchline::origin
