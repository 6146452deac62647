// How a source becomes the bytes that viewers get. The cache and the scheduler know nothing else about media.
#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>
#include <memory>

#include "model/match.pb.h"
#include "render/object_key.h"

namespace touchline::render {

/// An object's bytes, in order. A buffer may be part of many objects.
using buffer_chain = absl::InlinedVector<shared_bytes, 2>;

/// render() and plain() throw if they fail, which costs that one object.
class prepared_source {
 public:
  virtual ~prepared_source() = default;

  /// The expensive call. It runs on compositing threads, several at once.
  [[nodiscard]] virtual buffer_chain render(combination variant) const = 0;
  /// What follows render()'s bytes in every variant, or null. Each machine has it already, so it is neither
  /// copied into an object nor sent to a site peer.
  [[nodiscard]] virtual shared_bytes tail() const { return nullptr; }
  /// What is sent when there is no time for that. It runs once on each viewer loop that needs it.
  [[nodiscard]] virtual buffer_chain plain() const = 0;
  /// render() has nothing left to draw, and costs what plain() does. So it runs on a viewer loop, and is
  /// never given up. Once it is true of a variant it stays so.
  [[nodiscard]] virtual bool only_joins(combination /*variant*/) const { return false; }
};

class compositor {
 public:
  virtual ~compositor() = default;

  /// Gets whatever prepare() needs besides the base. `done` may run before this returns.
  virtual void load(const model::match_info& /*match*/, const model::seal& /*sealed*/,
                    const std::function<void()>& done) {
    done();
  }
  /// Its objects only join buffers that their source holds. That is cheaper than to keep one or to send it to
  /// a site peer, so each machine makes them as they are requested.
  [[nodiscard]] virtual bool splices(const model::match_info& /*match*/) const { return false; }

  /// Does the work that all of a source's variants share. Throws if it cannot.
  virtual std::shared_ptr<const prepared_source> prepare(const source_key& key,
                                                         const model::match_info& match,
                                                         const model::seal& sealed, shared_bytes base) = 0;
};

}  // namespace touchline::render
