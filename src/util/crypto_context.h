// OpenSSL counts the references to each algorithm, and a hash takes and drops one. Threads that hash at once
// would pass that count's cache line from core to core, and be slower than as many processes.
#pragma once

namespace touchline::util {

/// Gives the calling thread its own copy of OpenSSL's algorithms, for as long as it lives. Such a thread must
/// not use TLS: each copy numbers a session's attachments afresh
/// (journal/bugs/tls-attachments-of-another-thread.md).
void use_own_crypto_context();

}  // namespace touchline::util
