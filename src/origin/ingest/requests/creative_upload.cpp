// PUT /creatives/{id}: read a specimen of the match, encode the ad to go with it, store its pages, list it.
#include <fmt/format.h>

#include <algorithm>

#include "ads/plan.h"
#include "ads/pod.h"
#include "ads/specimen.h"
#include "ads/tracking.h"
#include "media/unsupported.h"
#include "model/tracks.h"
#include "origin/ingest/requests/ad_requests.h"
#include "origin/ingest/seals/seal_draft.h"
#include "util/bytes.h"

namespace touchline::origin {
namespace {

/// Of a match's creatives together, since every edge keeps them in memory.
constexpr std::uint64_t max_encoded_bytes = std::uint64_t{1} << 30;

/// With no segment for this long, an upload makes do with those that there are.
constexpr millis encoder_stopped_ms = 10'000;

struct encoded_upload {
  publish_result failure;
  std::uint32_t slots_per_segment = 0;
  double slot_s = 0;
  model::creative record;
  std::vector<blob> pages;
};

encoded_upload encode(const std::string& file, const ads::specimen_order& order, const ads::blob_table& blobs,
                      const std::function<bool()>& wanted) try {
  const ads::match_specimen match = order.assemble(blobs);
  const ads::prepared_creative made = ads::prepare(file, match, wanted);
  encoded_upload upload{.slots_per_segment = made.slots_per_segment, .slot_s = made.slot_s};
  upload.record.set_slots(made.media.slots);
  upload.record.mutable_passed_over()->Assign(made.passed_over.begin(), made.passed_over.end());
  for (const ads::clip& clip : made.media.clips) {
    if (std::ranges::count(upload.record.init_hashes(), clip.init_hash()) == 0) {
      upload.record.add_init_hashes(clip.init_hash());
    }
    for (std::string& page : ads::pages_of(clip)) {
      upload.record.set_bytes(upload.record.bytes() + page.size());
      upload.record.add_page_hashes(upload.pages.emplace_back(blob::of(std::move(page))).hash);
    }
  }
  return upload;
} catch (const media::unsupported& cause) {
  return {{422, fmt::format("This file cannot be an ad in this match: {}.", cause.what())}};
} catch (const std::exception& cause) {
  return {{503,
           fmt::format("This origin could not encode the ad: {}. Mend that, or try another.", cause.what())}};
}

bool has_seen_every_track(const model::creative& one, const model::seal& sealed) {
  for (track_id track = 0; model::has_track(sealed, track); ++track) {
    if (ads::cause_to_go_without(one, sealed, track) == ads::new_to_creative) {
      return false;
    }
  }
  return true;
}

class creative_upload final : public operation {
 public:
  creative_upload(const publishing_context& context, std::string match, std::string name, shared_bytes file)
      : operation(context, std::move(match)), name_(std::move(name)), file_(std::move(file)) {}

 private:
  void step(const match_metadata& match) override {
    video_head head = match.video();
    if (has_signed(head, subject_)) {
      answer(attempted_);
    } else if (head.info().ended_ms() != 0) {
      answer({409, "The match has ended, so its ads can no longer change."});
    } else if (head.next() == 0) {
      answer_if_fresh(
          {409, "An ad is encoded to match the video, and there is none yet. Start the encoder first."});
    } else if (file_hash_.empty()) {
      compute(
          context().services.ad_encoder, [file = file_] { return util::sha256(*file); },
          then([this](std::string hash) { file_hash_ = std::move(hash); }));
    } else if (!order_) {
      order_specimen(match);
    } else if (!encoded_) {
      compute(
          context().services.ad_encoder,
          [file = file_, order = *order_, blobs = std::exchange(blobs_, {}), self = weak_from_this()] {
            return encode(*file, order, blobs, [&self] { return !self.expired(); });
          },
          then([this](encoded_upload made) { encoded_ = std::move(made); }));
    } else if (encoded_->failure.status != 200) {
      answer(encoded_->failure);
    } else if (const auto refusal = add_to(head, *encoded_)) {
      answer_if_fresh(*refusal);
    } else if (std::ranges::all_of(encoded_->pages, [this](const blob& page) { return secure(page); }) &&
               !refuse_if_late(match, subject_) && take_order(head, {subject_}, std::nullopt)) {
      sign_edit(head, subject_);
      commit(match.id(), replace_head(match, head), attempted_);
    }
  }

  /// Whatever can be refused without encoding is refused here.
  void order_specimen(const match_metadata& match) {
    const video_head& head = match.video();
    if (!match.has_all_seals()) {
      return;
    }
    std::vector<model::seal> recent;
    for (segment_number number = head.next() - std::min(head.next() - head.first(), ads::specimen_segments);
         number < head.next(); ++number) {
      recent.push_back(match.seal(number)->sealed());
    }
    waits_until_ = waits_until_.value_or(head.next() + ads::specimen_segments);
    const bool may_wait =
        head.next() < *waits_until_ && cluster_time_ms() - recent.back().sealed_ms() < encoder_stopped_ms;
    ads::specimen_order order(head.info().choices(), std::move(recent));
    const model::advertising& all = head.info().choices().advertising();
    if (const auto same = ads::find_creative(all, name_);
        same && all.creatives(*same).file_hash() == file_hash_ &&
        has_seen_every_track(all.creatives(*same), order.usual())) {
      answer_if_fresh({200, util::dump(ads::creative_json(all, all.creatives(*same)))});
    } else if (!order.is_settled() && may_wait) {
      step_aside();
    } else if (follows_writes(head, {subject_}, std::nullopt)) {
      for (const std::string& hash : order_.emplace(std::move(order)).blobs()) {
        context().blobs.read(hash,
                             then([this, hash](shared_bytes bytes) { blobs_[hash] = std::move(bytes); }));
      }
    }
  }

  std::optional<publish_result> add_to(video_head& head, const encoded_upload& made) {
    model::catalogue& choices = *head.mutable_info()->mutable_choices();
    model::advertising& all = *choices.mutable_advertising();
    const bool replaces = ads::find_creative(all, name_).has_value();
    if (auto refusal = withdraw_from(head, name_)) {
      return refusal;
    }
    if (all.creatives().empty()) {
      all.set_slots_per_segment(made.slots_per_segment);
      all.set_slot_s(made.slot_s);
    } else if (made.slots_per_segment != all.slots_per_segment() ||
               !ads::is_encoded_for(all, made.slot_s * made.slots_per_segment)) {
      return publish_result{
          409,
          "The match's segments have changed their length since its first creative. Go back to that length."};
    }
    model::creative& added = *all.add_creatives() = made.record;
    added.set_name(name_);
    added.set_file_hash(file_hash_);
    std::uint64_t bytes = 0;
    for (const model::creative& each : all.creatives()) {
      bytes += each.bytes();
    }
    if (bytes > max_encoded_bytes || all.creatives_size() > max_creatives) {
      return publish_result{
          409,
          fmt::format("A match takes {} uploads of creatives in all, and holds {} MiB of them, once encoded.",
                      max_creatives, max_encoded_bytes >> 20)};
    }
    choices.set_revision(choices.revision() + 1);
    attempted_ = {replaces ? 200 : 201, util::dump(ads::creative_json(all, added))};
    return std::nullopt;
  }

  std::string name_;
  std::string subject_ = subject::creative(name_);
  shared_bytes file_;
  std::string file_hash_;
  std::optional<segment_number> waits_until_;  // for the usual length to show
  std::optional<ads::specimen_order> order_;
  ads::blob_table blobs_;
  std::optional<encoded_upload> encoded_;
  publish_result attempted_;  // by a write whose answer may have been lost
};

}  // namespace

submission put_creative(const publish_queue& at, std::string match, std::string name, shared_bytes file) {
  const std::size_t bytes = file->size();
  return {std::make_shared<creative_upload>(at.context(), std::move(match), std::move(name), std::move(file)),
          lane::creatives, bytes, max_encoding_ms};
}

}  // namespace touchline::origin
