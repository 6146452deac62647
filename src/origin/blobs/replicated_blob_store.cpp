#include "origin/blobs/replicated_blob_store.h"

#include <fmt/format.h>

#include <algorithm>

#include "util/bytes.h"

namespace touchline::origin {
namespace {

constexpr auto bulk = rpc::channel::origin_bulk;
constexpr millis ask_again_ms = 250;
constexpr millis secure_patience_ms = 2500;
constexpr millis read_patience_ms = 1000;
/// An origin with this much waiting is frozen or far behind. It repairs itself later.
constexpr std::size_t max_queued_bytes = std::size_t{24} << 20;

}  // namespace

/// One question to every origin.
struct replicated_blob_store::round {
  explicit round(util::scheduler& clock) : repeat(clock), deadline(clock) {}

  std::string hash;
  std::string question;
  std::set<node_id> silent;
  std::size_t copies = 0;
  std::string refusals;
  local_blob_store::write_callback secured;  // one of these two is set
  local_blob_store::read_callback fetched;
  util::timer repeat;
  util::timer deadline;
};

replicated_blob_store::replicated_blob_store(util::scheduler& clock, rpc::transport& peers,
                                             const cluster::map_view& view, local_blob_store& shelf)
    : clock_(clock), peers_(peers), view_(view), shelf_(shelf), last_round_(util::random_u64()) {
  peers_.listen_for<blob_message>(bulk,
                                  [this](node_id from, blob_message& message) { on_message(from, message); });
}

replicated_blob_store::~replicated_blob_store() = default;

std::size_t replicated_blob_store::copies_needed() const {
  return std::clamp<std::size_t>(view_.origins().size(), 1, 2);
}

void replicated_blob_store::secure(const blob& item, local_blob_store::write_callback done) {
  blob_message question;
  question.set_type(blob_message::keep);
  question.set_content(*item.bytes);
  const std::uint64_t id = begin_round(std::move(question));
  round& begun = *rounds_.at(id);
  begun.secured = std::move(done);
  begun.silent.insert(view_.self());
  begun.deadline.once(secure_patience_ms + time_to_move_ms(item.bytes->size()),
                      [this, id] { end_round(id); });
  shelf_.write(item, [this, id](const std::string& error) { on_kept(id, view_.self(), error); });
}

void replicated_blob_store::read(const std::string& hash, local_blob_store::read_callback done) {
  shelf_.read(hash, [this, hash, done = std::move(done)](const shared_bytes& own) {
    if (own) {
      done(own);
      return;
    }
    blob_message question;
    question.set_type(blob_message::want);
    question.set_hash(hash);
    const std::uint64_t id = begin_round(std::move(question));
    round& begun = *rounds_.at(id);
    begun.fetched = done;
    begun.deadline.once(begun.silent.empty() ? 0 : read_patience_ms, [this, id] { end_round(id); });
  });
}

std::uint64_t replicated_blob_store::begin_round(blob_message question) {
  const std::uint64_t id = ++last_round_;
  round& begun = *(rounds_[id] = std::make_unique<round>(clock_));
  question.set_request(id);
  begun.hash = question.hash();
  begun.question = question.SerializeAsString();
  for (const node_id other : view_.origins()) {
    if (other != view_.self()) {
      begun.silent.insert(other);
      if (peers_.queued_bytes(other, bulk) < max_queued_bytes) {
        peers_.send(other, bulk, begun.question);
      }
    }
  }
  begun.repeat.every(ask_again_ms, [this, id] { ask_the_silent(id); });
  return id;
}

void replicated_blob_store::ask_the_silent(std::uint64_t id) {
  const round& open = *rounds_.at(id);
  for (const node_id other : open.silent) {
    if (other != view_.self() && peers_.queued_bytes(other, bulk) == 0) {
      peers_.send(other, bulk, open.question);
    }
  }
}

void replicated_blob_store::on_message(node_id from, blob_message& message) {
  blob_message answer;
  answer.set_request(message.request());
  switch (message.type()) {
    case blob_message::keep:
      answer.set_type(blob_message::kept);
      shelf_.write(blob::of(std::move(*message.mutable_content())),
                   [this, from, answer](const std::string& error) mutable {
                     answer.set_error(error);
                     peers_.send_message(from, bulk, answer);
                   });
      break;
    case blob_message::want:
      answer.set_type(blob_message::found);
      shelf_.read(message.hash(), [this, from, answer](const shared_bytes& bytes) mutable {
        if (peers_.queued_bytes(from, bulk) < max_queued_bytes) {
          answer.set_content(bytes ? *bytes : "");
          peers_.send_message(from, bulk, answer);
        }
      });
      break;
    case blob_message::kept:
      on_kept(message.request(), from, message.error());
      break;
    case blob_message::found:
      on_found(message.request(), from, std::move(*message.mutable_content()));
      break;
    default:
      break;
  }
}

void replicated_blob_store::on_kept(std::uint64_t id, node_id from, const std::string& error) {
  const auto found = rounds_.find(id);
  if (found == rounds_.end() || found->second->silent.erase(from) == 0) {
    return;
  }
  round& open = *found->second;
  if (error.empty()) {
    ++open.copies;
  } else {
    open.refusals += fmt::format("; {}: {}", view_.node(from).name(), error);
  }
  if (open.copies >= copies_needed() || open.copies + open.silent.size() < copies_needed()) {
    end_round(id);
  }
}

void replicated_blob_store::on_found(std::uint64_t id, node_id from, std::string content) {
  const auto found = rounds_.find(id);
  if (found == rounds_.end() || found->second->silent.erase(from) == 0) {
    return;
  }
  const blob item = blob::of(std::move(content));
  if (item.hash == found->second->hash) {
    shelf_.remember(item);
    end_round(id, item.bytes);
  } else if (std::ranges::all_of(found->second->silent,
                                 [this](node_id other) { return peers_.unreachable(other); })) {
    end_round(id);
  }
}

void replicated_blob_store::end_round(std::uint64_t id, const shared_bytes& found) {
  const std::unique_ptr<round> ended = std::move(rounds_.extract(id).mapped());
  if (ended->fetched) {
    ended->fetched(found);
  } else if (ended->copies >= copies_needed()) {
    ended->secured({});
  } else {
    for (const node_id other : ended->silent) {
      ended->refusals += fmt::format("; {}: no answer", view_.node(other).name());
    }
    ended->secured(fmt::format("{} origins must flush the bytes, and {} did{}", copies_needed(),
                               ended->copies, ended->refusals));
  }
}

}  // namespace touchline::origin
