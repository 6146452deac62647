#include "origin/archive/replay_bills.h"

#include <fmt/format.h>

#include "ads/pod.h"
#include "model/replay.h"
#include "sessions/model/member_layout.h"
#include "sessions/model/receipt_window.h"

namespace touchline::origin {
namespace {

constexpr millis billing_period_ms = 1000;
/// The first bill takes no joins until the match's own has closed.
constexpr millis first_bill_lead_ms = 600'000;

const match_metadata* match_without_bill(const publishing_context& context) {
  std::map<match_id, millis> due_ms;
  for (const auto& [id, match] : context.feed.matches()) {
    const model::match_info& info = match.video().info();
    if (!model::has_archive(info) || info.ended_ms() == 0 || info.segment_count() == 0) {
      continue;
    }
    if (info.replay_of() == 0) {
      due_ms[id] = info.ended_ms() + sessions::receipt_window_ms - first_bill_lead_ms;
    } else if (due_ms.contains(info.replay_of())) {
      due_ms[info.replay_of()] = info.ended_ms() - day_ms;  // so its last sessions have a day to watch
    }
  }
  for (const auto& [id, at_ms] : due_ms) {
    if (at_ms <= context.time.proven_ms().value_or(0)) {
      return &context.feed.matches().at(id);
    }
  }
  return nullptr;
}

/// It takes the lowest free id, as a match's creation does, so it knows of every bill that came before.
class bill_opening final : public operation {
 public:
  explicit bill_opening(const publishing_context& context) : operation(context, "") {}

 private:
  void step(const match_metadata& /*match*/) override { step_without_match(); }

  void step_without_match() override {
    const match_metadata* watched = match_without_bill(context());
    if (watched == nullptr) {
      answer({});
    } else if (const std::optional<match_id> id = context().feed.free_id(); id && watched->has_all_seals()) {
      open(*id, *watched);
    }
  }

  void open(match_id id, const match_metadata& watched) {
    const segment_number last = watched.video().next() - 1;
    video_head head;
    head.set_format(stored_format);
    head.set_created_ms(cluster_time_ms());
    head.set_first(last);
    head.set_next(last + 1);
    head.set_retired(true);
    model::match_info& info = *head.mutable_info() = watched.video().info();
    info.set_id(id);
    info.set_name(unused_name(info.name()));
    info.set_replay_of(watched.id());
    info.set_ended_ms(cluster_time_ms() + replay_bill_ms);
    for (int index = 0; index < info.choices().advertising().creatives_size(); ++index) {
      // Their video is deleted when the match retires.
      ads::withdraw(*info.mutable_choices()->mutable_advertising(), index);
    }
    const auto layout = sessions::member_layout::for_new_match(context().view.map().shards_size());
    info.set_shard_count(layout.shard_count);
    info.set_member_shards(layout.member_shards);
    stored_seal stored = *watched.seal(last);
    stored.mutable_sealed()->set_match(id);
    const std::string key = key_of(record::video_head, id);
    commit(id,
           {.conditions = {{key, 0}},
            .puts = {{key_of(record::seal, id, last), stored.SerializeAsString()},
                     {key, head.SerializeAsString()}}},
           {201});
  }

  /// No operator can put a tilde in a name.
  [[nodiscard]] std::string unused_name(const std::string& watched) const {
    for (int count = 1;; ++count) {
      if (std::string name = fmt::format("{}~{}", watched, count);
          context().feed.last_named(name) == nullptr) {
        return name;
      }
    }
  }
};

}  // namespace

replay_bills::replay_bills(publish_queue& requests)
    : requests_(requests), timer_(requests.context().clock, util::priority::upkeep) {
  timer_.every(billing_period_ms, [this] { open_one(); });
}

void replay_bills::open_one() {
  const publishing_context& context = requests_.context();
  if (opening_ || context.view.map().shards_size() == 0 || match_without_bill(context) == nullptr) {
    return;
  }
  opening_ = true;
  requests_.submit({std::make_shared<bill_opening>(context), lane::edits},
                   [this](const publish_result& result) {
                     opening_ = false;
                     if (result.status == 201) {
                       requests_.context().clock.after(0, [this] { open_one(); });
                     }
                   });
}

}  // namespace touchline::origin
