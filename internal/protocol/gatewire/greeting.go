package gatewire

// PurposeGreeting asks for the message with which the server begins a connection. The answer is one FrameReply.
const PurposeGreeting Purpose = "greeting"

// UnknownPurposeText begins the refusal of a purpose that the gate's release lacks.
const UnknownPurposeText = "unknown purpose"
