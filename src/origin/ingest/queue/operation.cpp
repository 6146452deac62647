#include "origin/ingest/queue/operation.h"

#include <fmt/format.h>

#include "util/bytes.h"
#include "util/log.h"

namespace touchline::origin {
namespace {

/// Nodes report each second, so one that has just started is heard by then.
constexpr millis max_wait_for_reports_ms = 2500;

constexpr millis retry_pause_ms = 100;
/// The silence after which a publisher tries another origin.
constexpr millis publisher_timeout_ms = 500;

}  // namespace

operation::operation(const publishing_context& context, std::string match_name)
    : context_(context),
      match_name_(std::move(match_name)),
      signature_(util::random_u64()),
      pause_(context.clock),
      aside_(context.clock),
      deadline_(context.clock) {}

operation::operation(const publishing_context& context, const model::match_info& match)
    : operation(context, match.name()) {
  match_id_ = match.id();
}

void operation::begin(request_source source, millis timeout_ms, std::function<void()> wake,
                      lane_reader behind, callback done) {
  source_ = std::move(source);
  wake_ = std::move(wake);
  behind_ = std::move(behind);
  done_ = std::move(done);
  deadline_.once(timeout_ms, [this] {
    answer({503, fmt::format("The request is not confirmed: {}. Repeat it, here or at another origin.",
                             timeout_cause_)});
  });
}

void operation::advance() {
  if (awaited_ == 0 && !pause_.pending() && !stands_aside() && !answered()) {
    guarded([this] { take_step(); });
  }
}

void operation::look_ahead() {
  if (const match_metadata* match = context_.feed.match(match_name_);
      match != nullptr && context_.time.now_ms()) {
    guarded([&] { prepare(*match); });
  }
}

void operation::guarded(const std::function<void()>& work) {
  try {
    work();
  } catch (const std::logic_error& failure) {
    log::error("a publishing request failed", {{"match", match_name_}, {"cause", failure.what()}});
    if (!answered()) {
      answer({503,
              fmt::format("The request is not confirmed: {}. Repeat it at another origin.", failure.what())});
    }
  }
}

void operation::take_step() {
  const match_metadata* match = context_.feed.match(match_name_);
  if (!context_.time.now_ms()) {
    timeout_cause_ = "this origin has not learnt the time from the others";
  } else if (match_id_ && (match == nullptr || match->id() != *match_id_)) {
    step_after_deletion();
  } else if (match == nullptr) {
    step_without_match();
  } else if (needs_refresh(*match)) {
    refresh();
  } else if (!match_id_ && predates(*match)) {
    refuse_as_late();
  } else {
    match_id_ = match->id();
    step(*match);
  }
}

bool operation::needs_refresh(const match_metadata& match) const {
  return !fresh_ && !is_fresh_enough(needs(), match.video().info().ended_ms() != 0, context_.feed.current(),
                                     context_.feed.age_ms());
}

std::vector<operation*> operation::ready_behind(const match_metadata& match) {
  std::vector<operation*> ready;
  for (operation* next : behind_()) {
    if (next->answered() || next->stands_aside()) {
      continue;
    }
    if (next->awaited_ != 0 || next->pause_.pending() || next->needs_refresh(match) ||
        (next->match_id_ ? *next->match_id_ != match.id() : next->predates(match))) {
      break;
    }
    next->match_id_ = match.id();
    ready.push_back(next);
  }
  return ready;
}

bool operation::may_be_newer(millis seen_ms) const {
  return seen_ms - began_ms() >= publisher_timeout_ms;
}

// An origin that has just started sees every match late, and cluster time can step. So both must agree.
bool operation::predates(const match_metadata& match) const {
  const millis waited_ms = context_.clock.now_ms() - began_ms();
  return may_be_newer(match.first_seen_ms()) && cluster_time_ms() - waited_ms < match.video().created_ms();
}

void operation::step_after_deletion() {
  if (context_.feed.match(match_name_) == nullptr) {
    operation::step_without_match();
  } else {
    refuse_as_late();
  }
}

void operation::step_without_match() {
  answer_if_fresh({404, "There is no such match. Create it with PUT /v1/matches/{match}."});
}

void operation::answer(const publish_result& result) {
  deadline_.stop();
  wake_();
  std::exchange(done_, nullptr)(result);
}

void operation::step_aside() {
  aside_.once(retry_pause_ms, wake_);
}

void operation::answer_if_fresh(const publish_result& result) {
  if (fresh_) {
    answer(result);
  } else {
    refresh();
  }
}

void operation::refresh() {
  timeout_cause_ = "etcd has not answered";
  context_.feed.refresh_together(then([this](const outcome& read) { note(read); }));
}

void operation::commit(match_id id, transaction work, publish_result if_held, std::function<void()> on_held) {
  timeout_cause_ = "etcd has not answered";
  on_held_ = std::move(on_held);
  context_.feed.commit(id, std::move(work),
                       then([this, id, if_held = std::move(if_held)](const outcome& result) {
                         note(result);
                         if (result.held) {
                           answer_as_held(if_held);
                         } else if (result.answered() && !events_at_conflict_) {
                           events_at_conflict_ = context_.feed.matches().at(id).stored_through();
                         }
                       }));
}

void operation::answer_as_held(const publish_result& result) {
  if (on_held_) {
    on_held_();
  }
  answer(result);
}

void operation::commit_and_go_on(match_id id, transaction work, std::function<void()> on_held) {
  timeout_cause_ = "etcd has not answered";
  context_.feed.commit(id, std::move(work), then([this, on_held = std::move(on_held)](const outcome& result) {
                         note(result);
                         if (result.held) {
                           on_held();
                         }
                       }));
}

bool operation::refuse_if_late(const match_metadata& match, const std::string& subject) {
  if (!client_known_ms_) {
    client_known_ms_ = source_.probe_client();
  }
  if (const millis wait_ms = *client_known_ms_ - context_.clock.now_ms(); wait_ms > 0) {
    pause_.once(wait_ms, wake_);
    return true;
  }
  const std::optional<millis> edited_ms = match.edit_seen_ms(subject);
  const bool late = source_.client_gone() || (edited_ms && may_be_newer(*edited_ms));
  if (late) {
    refuse_as_late();
  }
  return late;
}

void operation::refuse_as_late() {
  answer({503,
          "The request waited here so long that a newer one may have overtaken it, and was dropped. Repeat "
          "it if it still holds."});
}

void operation::sign_edit(video_head& head, const std::string& subject) const {
  (*head.mutable_edited_by())[subject] = signature_;
}

bool operation::has_signed(const video_head& head, const std::string& subject) const {
  const auto found = head.edited_by().find(subject);
  return found != head.edited_by().end() && found->second == signature_;
}

bool operation::take_order(video_head& head, const std::vector<std::string>& subjects,
                           const std::optional<publish_result>& if_unchanged) {
  const bool in_order = follows_writes(head, subjects, if_unchanged);
  if (in_order) {
    raise_version(head, subjects);
  }
  return in_order;
}

bool operation::follows_writes(const video_head& head, const std::vector<std::string>& subjects,
                               const std::optional<publish_result>& if_unchanged) {
  std::uint64_t written = head.reuses_name() ? first_version(head) : 0;
  for (const std::string& subject : subjects) {
    if (const auto found = head.edit_versions().find(subject); found != head.edit_versions().end()) {
      written = std::max(written, found->second);
    }
  }
  return follows(written, version_of(head), if_unchanged);
}

bool operation::follows_deletion(const video_head& tombstone) {
  return follows(deleted_version(tombstone), deleted_version(tombstone), std::nullopt);
}

bool operation::follows_namesake(const video_head& head, millis earliest_ms) {
  return (!source_.after && earliest_ms > head.name_used_until_ms()) ||
         follows_writes(head, {}, std::nullopt);
}

bool operation::follows(std::uint64_t written, std::uint64_t version,
                        const std::optional<publish_result>& if_unchanged) {
  if (source_.after > version) {
    answer_if_fresh({409, "The match has had no such version. Take it from GET /v1/matches."});
  } else if (source_.after && *source_.after < written) {
    answer_if_fresh(if_unchanged.value_or(publish_result{
        409,
        "A later change has overtaken this one. Look at the match, and repeat it if it is still wanted."}));
  } else if (!source_.after && written > 0 && !if_unchanged) {
    answer_if_fresh({307, "", version});
  } else {
    return true;
  }
  return false;
}

bool operation::may_protect() {
  const refusal refused = context_.services.check_wrapping_keys();
  if (refused && (refused.status != 503 || age_ms() > max_wait_for_reports_ms)) {
    answer({refused.status, refused.text});
  } else if (refused) {
    pause_.once(retry_pause_ms, wake_);
  }
  return !refused;
}

bool operation::secure(const blob& item) {
  if (const auto [known, is_new] = is_secure_.try_emplace(item.hash, false); !is_new) {
    return known->second;
  }
  timeout_cause_ = "too few origins have flushed the bytes";
  context_.blobs.secure(
      item, then([this, hash = item.hash](const std::string& error) {
        if (error.empty()) {
          is_secure_[hash] = true;
          timeout_cause_ = "this origin is catching up";
        } else {
          answer(
              {503, fmt::format("Nothing was stored: {}. Mend those origins or their disks, and repeat it.",
                                error)});
        }
      }));
  return false;
}

bool operation::secure_all(std::span<const blob> items) {
  return std::ranges::count_if(items, [this](const blob& item) { return secure(item); }) == std::ssize(items);
}

const std::string* operation::fingerprint_page(record kind, match_id id, std::uint64_t page) {
  const std::string key = key_of(kind, id, page);
  if (const auto found = pages_.find(key); found != pages_.end()) {
    return &found->second;
  }
  timeout_cause_ = "etcd has not answered";
  context_.feed.refresh({{.first = key}}, then([this, key](const outcome& read) {
                          note(read);
                          if (read.answered()) {
                            pages_[key] = read.reads.front().empty() ? "" : read.reads.front().front().value;
                          }
                        }));
  return nullptr;
}

void operation::note(const outcome& result) {
  if (result.answered()) {
    fresh_ = true;
    timeout_cause_ = "this origin is catching up";
  } else {
    pause_.once(retry_pause_ms, wake_);
  }
}

}  // namespace touchline::origin
