#include "render/source_encryption.h"

#include "feed/blobs/base_reader.h"
#include "media/cenc/encryption.h"
#include "media/cenc/key_groups.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::render {
namespace {

/// Whether the bytes name their key, as media/cenc/key_groups.h has it.
enum class key_naming : std::uint8_t { none, by_id, with_systems };

shared_bytes encrypt(const feed::follower& feed, const model::seal& sealed, const std::string& init,
                     const std::string& clear, key_naming naming) {
  static prometheus::Counter& failures =
      util::counter("touchline_encryption_failures_total",
                    "Segments and parts that this machine could not encrypt, and so did not send.");
  try {
    std::string encrypted = media::cenc::encrypt_segment(init, clear, cipher_key_of(feed, sealed));
    return share(naming == key_naming::none ? std::move(encrypted)
                                            : media::cenc::name_key(encrypted, sealed.keys().current(),
                                                                    naming == key_naming::with_systems));
  } catch (const std::runtime_error& cause) {
    failures.Increment();
    log::error("a segment could not be encrypted", {{"segment", sealed.number()}, {"cause", cause.what()}});
    return nullptr;
  }
}

}  // namespace

media::cenc::cipher_key cipher_key_of(const feed::follower& feed, const model::seal& sealed) {
  std::optional<std::string> key = feed.unwrap(sealed.keys().current());
  if (!key) {
    throw std::runtime_error("its content key cannot be unwrapped; copy this host's keys folder to it again");
  }
  return {*std::move(key), sealed.keys().current().iv()};
}

std::function<void(shared_bytes)> encrypting(feed::follower& feed, const model::catalogue& choices,
                                             std::shared_ptr<const feed::held_seal> held,
                                             const std::string& init_hash, int part,
                                             std::function<void(shared_bytes)> done) {
  if (!choices.has_protection()) {
    return done;
  }
  const key_naming if_rotating = part <= 1 ? key_naming::with_systems : key_naming::by_id;
  const key_naming naming = choices.protection().rotate_s() == 0 ? key_naming::none : if_rotating;
  return
      [&feed, held = std::move(held), init_hash, naming, done = std::move(done)](const shared_bytes& clear) {
        if (!clear) {
          done(nullptr);
          return;
        }
        feed::read_joined(feed, {init_hash}, [&feed, held, clear, naming, done](const shared_bytes& init) {
          done(init ? encrypt(feed, held->sealed, *init, *clear, naming) : nullptr);
        });
      };
}

}  // namespace touchline::render
